"""Open bugs of `status`, on jobs of real processes."""

import time
from contextlib import suppress
from types import SimpleNamespace

import psutil
import pytest
from pyroaring import BitMap

from kinetic import api
from kinetic.monitor.status.observer import Observer
from kinetic.protocol.ledger import encode_ids
from kinetic.runtime.run import Run
from tests.cluster.support import wait_until
from tests.etcd import EtcdCluster
from tests.known_bugs.support import PromiseError, check_promise
from tests.monitor_support import SyntheticRun

SETTINGS = {"model.stages": 2, "cluster.replicas": 1, "cluster.durable_copies": 1}


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 106: a run that keeps crashing is reported as stopped")
def test_run_whose_worker_keeps_crashing_has_failed(create_job):
    job = create_job(SETTINGS)
    training = job.start_training()
    job.wait_for_progress()
    supervisor = psutil.Process(job.get_pids(0)[0]).parent()

    def kill_workers():
        with suppress(psutil.NoSuchProcess):
            for worker in supervisor.children():
                worker.kill()
        return training.process.poll() is not None

    wait_until(kill_workers, training.read_output)
    assert "has crashed 5 times" in training.read_output()
    status = api.get_status(job.location)
    check_promise(status.state == "failed" and "crashed" in status.reason, f"{status.state}: {status.reason}")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 115: status lists spares that have exited")
def test_spare_that_has_exited_is_not_listed(create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        job = create_job(
            SETTINGS | {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        )
        job.start_worker("active", "--processes", 2)
        job.wait_for_progress()
        spare = job.start_worker("spare")
        wait_until(lambda: api.get_status(job.location).spares, job.describe_state)
        spare.process.terminate()
        assert spare.wait_for_exit() == 0
        deadline = time.monotonic() + 10 * job.run.plan.failure_timeout_seconds
        wait_until(lambda: not api.get_status(job.location).spares or time.monotonic() > deadline)
        check_promise(not api.get_status(job.location).spares, "the spare is listed 10 failure timeouts after its exit")


@pytest.mark.xfail(
    strict=True, raises=PromiseError, reason="bug 104: a long chain that saves steadily counts as stalled"
)
def test_chain_that_saves_steadily_is_not_stalled_by_late_heartbeats(tmp_path, monkeypatch):
    """As on an overloaded machine, each of 48 leaders writes its record only every 3 s, each time with new steps."""
    clock = SimpleNamespace(monotonic=lambda: index / 16)
    monkeypatch.setattr("kinetic.monitor.status.observer.time", clock)
    with SyntheticRun(tmp_path, stage_count=48) as synthetic, Run(tmp_path) as run:
        observer, statuses = Observer(run), []
        synthetic.change_replicas(0, round_trips={1: 1})
        for index in range(4 * 48):
            synthetic.change_state(index % 48, applied=encode_ids(BitMap(range(210 + index))))
            if index % 12 == 0:
                statuses.append(observer.read_status())
    assert statuses[-1].saved_microbatches > statuses[-2].saved_microbatches
    assert statuses[-1].state in ("running", "stalled"), statuses[-1].reason
    check_promise(statuses[-1].state != "stalled", statuses[-1].reason)
