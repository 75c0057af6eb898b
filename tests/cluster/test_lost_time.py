"""Lost time in every output of a real run, and across a stop."""

import re
import signal
import time
from urllib.request import urlopen

import pytest

from kinetic import api
from tests.browser import open_page
from tests.cluster.support import run_command, stop_processes, wait_until


@pytest.mark.usefixtures("without_standbys")
def test_outage_is_charged_to_its_stage_in_every_output_and_a_stop_is_not_counted(create_job):
    job = create_job({"cluster.replicas": 1, "model.stages": 2})
    training = job.start_training()
    job.wait_for_progress()

    def get_lost_time():
        return api.get_status(job.location).lost_time

    def get_failure_seconds():
        return sum(cause.failure_seconds for cause in get_lost_time().stages if cause.stage == 1)

    wait_until(get_lost_time, job.describe_state)
    with stop_processes(job.get_pids(1)):
        wait_until(lambda: get_failure_seconds() > 4, job.describe_state)
    job.wait_for_progress()
    training.process.send_signal(signal.SIGTERM)
    training.wait_for_exit()
    assert re.search(r"Time lost of .* to failures.*stage 1 \d.*machine 0001-00 \d", training.read_output())

    stopped = get_lost_time()
    time.sleep(3)  # a stop that would be visible in `wall_seconds`
    resumed_at = time.monotonic()
    job.start_training()
    job.wait_for_progress()
    resumed = wait_until(lambda: (lost := get_lost_time()).wall_seconds > stopped.wall_seconds and lost)
    assert resumed.wall_seconds - stopped.wall_seconds < time.monotonic() - resumed_at
    assert get_failure_seconds() > 0
    assert "0001-00" in {cause["host"] for cause in job.get_status()["lost_time"]["hosts"]}
    assert "Time lost of" in run_command("status", job.location).stdout
    with api.serve_dashboard(job.location) as url:
        metrics = urlopen(f"{url}metrics").read().decode()
        assert 'kinetic_stage_lost_seconds{cause="failure",stage="1"}' in metrics
        assert 'kinetic_host_lost_seconds{cause="failure",host="0001-00"}' in metrics
        with open_page() as page:
            page.goto(url)
            page.wait_for_selector("#lost-hosts td:text('0001-00')")
