"""At any point of a worker's life, SIGTERM ends in exit code 0 only after the only copy of a version has moved."""

import os
import shutil
import signal
import socket

import pytest

from kinetic import api
from tests.cluster.support import TIMEOUT_SECONDS, read_manifest, wait_until
from tests.etcd import EtcdCluster
from tests.hooks.breakpoints import Breakpoint

PACKAGE = "kinetic.worker"


class SoleHolder:
    """The machine of a finished job that has its only copy. One other machine is running."""

    def __init__(self, job, etcd):
        self.job, self.etcd = job, etcd
        machines = {name: job.start_worker(name) for name in "ab"}
        self._expected_files = self._export_files("expected")
        (worker_id,) = job.wait_for_replicas()[0].commit.locations
        self._name = job.run.read_workers()[worker_id].member.host
        self.command = machines[self._name]

    def restart(self, function_name=None, *, is_enabled=True, options=()):
        self.command.kill_group()
        if function_name:
            self.breakpoint = Breakpoint(self.job.directory, function_name)
            self.job.environment |= self.breakpoint.create_environment()
            if is_enabled:
                self.breakpoint.enable()
        self.command = self.job.start_worker(self._name, *options)

    def move_to_unused_directory(self):
        """Kill the machine, and give its disk the directory of a second process, which `restart` does not start."""
        self.command.kill_group()
        directory = self.job.directory / self._name
        (directory / "0").rename(directory / "1")

    def wait_for_output(self, text):
        wait_until(lambda: text in self.command.read_output(), self.job.describe_state)

    def wait_for_breakpoint(self):
        return wait_until(self.breakpoint.find_suspended_pid, self.job.describe_state)

    def assert_evacuation_succeeds(self):
        exit_code, output = self.command.wait_for_exit(), self.command.read_output()
        assert exit_code == 0 and "keep this data" not in output, self.job.describe_state()
        shutil.rmtree(self.job.directory / self._name)
        assert list(self.job.directory.glob("*/0/versions/*/*.safetensors")), self.job.describe_state()
        assert self._export_files("final") == self._expected_files
        self.job.assert_audit_passes()

    def assert_evacuation_fails(self):
        assert self.command.wait_for_exit() == 1, self.job.describe_state()
        assert self.command.read_output().endswith("keep this data directory\n")

    def _export_files(self, name):
        directory = self.job.directory / name
        api.export_checkpoint(self.job.job_file, directory, is_final=True, timeout_seconds=TIMEOUT_SECONDS)
        return read_manifest(directory)["files"]


@pytest.fixture
def create_holder(create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        settings = {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        settings |= {"model.stages": 1, "cluster.durable_copies": 1}
        yield lambda changes=None: SoleHolder(create_job(settings | (changes or {}), microbatch_count=8), etcd)


@pytest.mark.parametrize(
    "function_name",
    [
        pytest.param("kinetic.native.loader:load_kernels", id="the supervisor imports"),
        pytest.param(f"{PACKAGE}.worker:load_identity", id="the worker has no signal handler"),
        pytest.param(f"{PACKAGE}.worker:save_job_copy", id="the worker awaits the store"),
        pytest.param(f"{PACKAGE}.worker:Worker._create_node", id="the worker builds its model"),
    ],
)
def test_machine_moves_its_copy_after_sigterm_during_its_start(create_holder, function_name):
    (holder := create_holder()).restart(function_name)
    holder.wait_for_breakpoint()
    holder.command.process.terminate()
    holder.assert_evacuation_succeeds()


def test_machine_moves_its_copy_after_sigterm_while_its_command_retries_the_store(create_holder):
    (holder := create_holder()).etcd.stop_member(0)
    holder.restart()
    holder.wait_for_output("is unavailable")
    holder.command.process.terminate()
    holder.etcd.start_member(0)
    holder.assert_evacuation_succeeds()


def test_machine_moves_its_copy_after_sigterm_while_its_worker_exits_for_a_recovery(create_holder):
    (holder := create_holder()).restart(f"{PACKAGE}.logs:flush_logs", is_enabled=False)
    holder.wait_for_output("serving stage")
    holder.breakpoint.enable()
    holder.etcd.replace_data(None)
    holder.wait_for_breakpoint()
    holder.command.process.terminate()
    holder.assert_evacuation_succeeds()


def test_machine_moves_its_copy_after_its_leaving_worker_is_killed(create_holder):
    (holder := create_holder()).restart(f"{PACKAGE}.worker:Departure")
    holder.wait_for_output("serving stage")
    holder.command.process.terminate()
    os.kill(holder.wait_for_breakpoint(), signal.SIGKILL)
    holder.assert_evacuation_succeeds()


def test_machine_moves_the_copy_of_a_process_that_it_no_longer_starts(create_holder):
    """Bug 1240."""
    (holder := create_holder()).move_to_unused_directory()
    holder.restart(f"{PACKAGE}.worker:load_identity")
    holder.wait_for_breakpoint()
    holder.command.process.terminate()
    holder.assert_evacuation_succeeds()


def test_machine_moves_the_copy_of_an_unused_directory_whose_port_is_in_use(create_holder):
    """Bug 1460."""
    (holder := create_holder()).move_to_unused_directory()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        holder.restart(f"{PACKAGE}.worker:load_identity", options=("--port", listener.getsockname()[1] - 1))
        holder.wait_for_breakpoint()
        holder.command.process.terminate()
        holder.assert_evacuation_succeeds()


def test_machine_fails_if_a_second_sigterm_interrupts_its_evacuation(create_holder):
    (holder := create_holder()).restart(f"{PACKAGE}.worker:Departure")
    holder.wait_for_output("serving stage")
    holder.command.process.terminate()
    holder.wait_for_breakpoint()
    holder.command.process.terminate()
    holder.assert_evacuation_fails()


def test_machine_fails_if_the_store_stays_down_during_its_evacuation(create_holder):
    (holder := create_holder({"cluster.failure_timeout_seconds": 0.5})).etcd.stop_member(0)
    holder.command.process.terminate()
    holder.assert_evacuation_fails()


@pytest.mark.parametrize(
    ("function_name", "is_before_stop"),
    [
        pytest.param(f"{PACKAGE}.worker:_get_exit_code", True, id="the worker has not seen the stop"),
        pytest.param(f"{PACKAGE}.worker:Worker._wait_for_late_workers", False, id="the worker saves its steps"),
        pytest.param(f"{PACKAGE}.logs:flush_logs", False, id="the worker has returned"),
    ],
)
def test_machine_with_the_only_copy_fails_after_sigterm_while_its_job_stops(
    create_job, cluster_settings, function_name, is_before_stop
):
    """Bug 802."""
    settings = {"model.stages": 1, "cluster.replicas": 1, "cluster.durable_copies": 1}
    job = create_job(cluster_settings | settings, microbatch_count=8)
    job.environment |= (suspension := Breakpoint(job.directory, function_name)).create_environment()
    command = job.start_worker("a")
    job.wait_for_commit_records(job.run.is_complete)
    suspension.enable()
    if is_before_stop:
        wait_until(suspension.find_suspended_pid, job.describe_state)
    api.stop_run(job.job_file)
    wait_until(suspension.find_suspended_pid, job.describe_state)
    command.process.terminate()
    assert command.wait_for_exit() == 1, job.describe_state()
    assert "no disk that stays" in (output := command.read_output()) and output.endswith("keep this data directory\n")
