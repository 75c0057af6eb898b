"""The dashboard of real jobs, in Chromium."""

import os
import re
import signal

import pytest

from kinetic import api
from kinetic.monitor.outputs.log import LOG_NAME, LogReader
from tests.browser import open_page
from tests.cluster.support import THROTTLED, slow_processes, stop_processes, wait_until
from tests.etcd import EtcdCluster


@pytest.fixture
def page():
    with open_page() as opened_page:
        yield opened_page


def wait_for_event(page, text):
    page.wait_for_selector(f"#events td:has-text('{text}')")


@pytest.mark.usefixtures("without_standbys")
def test_operator_follows_a_cluster_with_a_secured_store_through_faults_to_its_stop(
    create_job, tmp_path, page, monkeypatch
):
    monkeypatch.setenv("KINETIC_STORE_PASSWORD", "password")
    api.create_credentials(tmp_path / "credentials")
    output_directory = tmp_path / "output"
    output_directory.mkdir()
    with EtcdCluster(tmp_path / "etcd", 3, uses_tls=True, password="password") as etcd:
        settings = {"model.stages": 2, "cluster.store": etcd.build_url(), "cluster.durable_copies": 2}
        settings |= {"cluster.credentials": tmp_path / "credentials", "monitor.checkpoint_seconds": 1}
        settings |= {f"cluster.store_{key}": value for key, value in etcd.store_options.items() if key != "password"}
        job = create_job(settings | THROTTLED)
        for index in range(4):
            job.start_worker(f"machine-{index}")
        job.wait_for_replicas()
        monitor = job.start_command("monitor", job.job_file, "--output", output_directory)
        with api.serve_dashboard(job.job_file, log_directory=output_directory) as url:
            page.goto(url)
            page.wait_for_selector("#state:text-is('running')")
            page.wait_for_selector("#checkpoints td:has-text('periodic-')")
            page.wait_for_selector("#figures div:has-text('Time left') dd:text-matches('[0-9]:[0-9]')")
            page.click("#heat-map button[data-stage='1']")

            with stop_processes(job.get_pids(1)[-1:]):
                page.wait_for_selector("#replicas tr[data-state=missing]")
                wait_for_event(page, "left stage 1")
            wait_for_event(page, "rejoined stage 1")

            os.kill(job.get_pids(0)[-1], signal.SIGKILL)
            wait_for_event(page, "restarted and rejoined stage 0")

            job.wait_for_replicas()
            with stop_processes(job.get_pids(1)):
                page.wait_for_selector("#state:text-is('stalled')")
                page.wait_for_selector("#figures div:has-text('Stage 1'):has-text('does not answer')")
                assert "%" not in page.inner_text("#replicas")
            page.wait_for_selector("#state:text-is('running')")

            etcd.stop_member(0)
            job.wait_for_progress()
            saved_text = page.inner_text(selector := "#figures div:has-text('Saved at every stage')")
            wait_until(lambda: page.inner_text(selector) != saved_text)
            page.wait_for_selector("#state:text-is('running')")

            etcd.pause_member(1)  # The store has no quorum.
            page.wait_for_selector("#state:text-is('unknown')")
            wait_for_event(page, "No status")
            assert re.search(
                r"the request timed out.*\)\. The figures .* read \d+:\d\d ago\.$", page.inner_text("#error")
            )
            etcd.resume_member(1)
            wait_for_event(page, "The status is readable again")
            page.wait_for_selector("#state:text-is('running')")
            job.wait_for_progress()
            api.stop_run(job.job_file)
            wait_for_event(page, "Run stopped")
            monitor.wait_for_exit()
        with api.serve_dashboard(job.job_file, log_directory=output_directory) as url:
            page.goto(url)
            wait_for_event(page, "Run stopped")


def test_standby_of_a_slow_stage_is_shown(create_job, page):
    job = create_job({"model.stages": 2, "model.width": 64, "data.microbatch_frames": 256})
    job.start_training()
    job.wait_for_replicas()
    replicas = api.get_status(job.run_directory).stages[1].replicas
    with (
        api.serve_dashboard(job.run_directory) as url,
        slow_processes([replica.pid for replica in replicas if not replica.is_standby], 20),
    ):
        page.goto(url)
        page.click("#heat-map button[data-stage='1']")
        page.wait_for_selector("#replicas td:has-text('of a stage 0 worker')")


def test_final_result_and_checkpoint_appear_when_training_ends(create_job, page):
    job = create_job({"cluster.replicas": 1}, microbatch_count=400)
    training = job.start_training()
    job.wait_for_replicas()
    with api.serve_dashboard(job.run_directory) as url:
        page.goto(url)
        assert training.wait_for_exit() == 0, training.read_output()
        loss = api.evaluate_checkpoint(job.final_directory)["loss"]
        page.wait_for_selector(f"#figures div:has-text('Final held-out loss'):has-text('{loss:.3f}')")
        page.wait_for_selector(f"#checkpoints tr:has-text('final'):has-text('400'):has-text('{loss:.3f}')")
        page.wait_for_selector("#state:text-is('complete')")


def test_stop_resume_and_requested_checkpoint_leave_events(create_job, page):
    job = create_job({"cluster.replicas": 1} | THROTTLED)
    training = job.start_training()
    job.wait_for_progress()
    training.process.send_signal(signal.SIGINT)
    training.wait_for_exit()
    with api.serve_dashboard(job.run_directory) as url:
        page.goto(url)
        page.wait_for_selector("#state:text-is('stopped')")
        assert "Run stopped" in page.inner_text("#events") and "resumed" not in page.inner_text("#events")
        job.start_training()
        wait_for_event(page, "Run resumed")
        page.wait_for_selector("#state:has-text('running')")
        assert not re.search("stalled|unresponsive|elected", page.inner_text("#events").partition("Run resumed")[0])

        loss = api.evaluate_checkpoint(job.export_checkpoint("requested"))["loss"]
        wait_for_event(page, "Checkpoint requested")
        page.wait_for_selector(f"#checkpoints tr:has-text('requested'):has-text('{loss:.3f}')")


def test_killed_launcher_stays_listed_after_a_resume_and_a_stop_is_no_death(create_job, page):
    """Bug 883."""
    job = create_job({"cluster.replicas": 1} | THROTTLED)
    for count, is_killed in enumerate((True, False, False), 1):
        training = job.start_training()
        job.wait_for_progress()
        wait_until(lambda count=count: count_logged_starts(job) >= count, job.describe_state)
        if is_killed:
            training.kill_group()
        else:
            training.process.send_signal(signal.SIGINT)
            training.wait_for_exit()
    with api.serve_dashboard(job.run_directory) as url:
        page.goto(url)
        wait_for_event(page, "Run dead: the launcher has exited")
        states = re.findall(r"Run (dead|resumed|stopped)", page.inner_text("#events"))
    assert states[::-1] == ["dead", "resumed", "stopped", "resumed", "stopped"]


def count_logged_starts(job):
    messages = [entry.message or "" for entry in LogReader(job.run_directory / LOG_NAME, None).read_new_entries()]
    return ("Run started" in messages) + sum(message.startswith("Run resumed") for message in messages)
