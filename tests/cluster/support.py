"""Jobs of real processes for the cluster tests. Tests wait for conditions; a timeout only ends a test that hangs."""

import hashlib
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import cached_property

import numpy as np
import psutil

from kinetic import api
from kinetic.errors import StoreUnavailableError
from kinetic.protocol.ledger import decode_ids
from kinetic.protocol.version_format import decode_version
from tests.hooks import kill_in_pass, rate_limit
from tests.promises.check import Limits, create_report
from tests.promises.jobs import list_pids
from tests.promises.observe import Observer, open_run
from tests.replay import trace

TIMEOUT_SECONDS = 180
MICROBATCH_FRAMES = 16
ENDLESS_MICROBATCH_COUNT = 10**8
DEFAULT_SETTINGS = {
    "model.stages": 3,
    "model.width": 16,
    "data.microbatch_frames": MICROBATCH_FRAMES,
    "training.microbatches_per_step": 4,
    "cluster.replicas": 2,
}
# Limits the rate to a few steps for each commit, which leaves processor time for the commands that a test runs.
THROTTLED = {"limits.max_unsaved_steps": 8, "limits.max_staleness_steps": 64}
OBSERVER_PERIODS_S = {"commit_records": 0.1, "versions": 1.0}
LAG_PERIOD_SECONDS = 0.01
LAG_STOP_SECONDS_MAX = 0.2  # well below the failure timeout


def run_command(*arguments):
    command = [sys.executable, "-m", "kinetic", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)


def assert_refusal(result, *expected_texts):
    """Assert that the command printed one error message with all of `expected_texts`, and no traceback."""
    assert result.returncode == 1, result.stderr
    message = re.sub(r"^Reading one epoch, in about .*\n", "", result.stderr)  # printed if the first read was slow
    assert message.startswith("Error: ") and message.count("\n") == 1, result.stderr
    for text in expected_texts:
        assert text in message


def wait_until(predicate, describe_state=lambda: ""):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"the condition is false after {TIMEOUT_SECONDS} s\n{describe_state()}"
        time.sleep(0.05)
    return result


def is_running(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def hash_files(directory):
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in directory.rglob("*") if path.is_file()}


def corrupt_file(path):
    """Invert one byte. A second call restores the file."""
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 0xFF
    path.write_bytes(data)


def write_shards(directory, frame_count, seed=0):
    """Write a data set of 4 linearly separable classes."""
    generator = np.random.default_rng(seed)
    for split, count in (("train", frame_count), ("validation", 200)):
        features = generator.standard_normal((count, 8), np.float32)
        (directory / split).mkdir(parents=True)
        np.save(directory / split / "0000.features.npy", features)
        np.save(directory / split / "0000.labels.npy", features[:, :4].argmax(axis=1).astype(np.int32))
    return directory


def read_manifest(checkpoint_directory):
    return json.loads((checkpoint_directory / "manifest.json").read_text())


class Command:
    """A `kinetic` command in the background, in a process group of its own as a shell would start it."""

    def __init__(self, log_path, environment, *arguments):
        self._log_path = log_path
        with log_path.open("wb") as log:
            command = [sys.executable, "-m", "kinetic", *map(str, arguments)]
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=environment, start_new_session=True)

    def read_output(self):
        return self._log_path.read_text()

    def list_descendants(self):
        return psutil.Process(self.process.pid).children(recursive=True)

    def wait_for_exit(self):
        return self.process.wait(TIMEOUT_SECONDS)

    def kill_group(self):
        descendants = self.list_descendants() if self.process.poll() is None else []
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()
        wait_until(lambda: not any(map(is_running, descendants)))


class Job:
    """A job file, the commands that were started for it, and a client. `microbatch_count` None omits the length."""

    def __init__(self, directory, settings=None, microbatch_count=ENDLESS_MICROBATCH_COUNT):
        directory.mkdir()
        self.directory, self.job_file = directory, directory / "job.toml"
        self.run_directory = directory / "run"
        self.final_directory = self.run_directory / "checkpoints" / "final"
        length = {"training.total_frames": microbatch_count * MICROBATCH_FRAMES} if microbatch_count else {}
        self.settings = DEFAULT_SETTINGS | length | (settings or {})
        self.location = self.job_file if "cluster.store" in self.settings else self.run_directory
        self.commands, self.environment = [], {}
        self._rate_limit_path, self._killed_pids = directory / "rate-limit", []
        self.write_job_file()

    def write_job_file(self):
        lines = [f"{name} = {json.dumps(value, default=str)}\n" for name, value in self.settings.items()]
        self.job_file.write_text("".join(lines))

    def close(self):
        for command in self.commands:
            command.kill_group()
        if "run" in vars(self):
            self.run.store.close()

    @cached_property
    def run(self):
        wait_until(lambda: self.location.is_file() or (self.run_directory / "workers").exists() or self._has_exited())
        assert self.location.exists(), self.describe_state()
        return open_run(self.location)

    def _has_exited(self):
        return all(command.process.poll() is not None for command in self.commands)

    def start_command(self, *arguments):
        log_path = self.directory / f"command-{len(self.commands)}.log"
        self.commands.append(Command(log_path, os.environ | self.environment, *arguments))
        return self.commands[-1]

    def start_training(self, *arguments):
        return self.start_command("train", self.job_file, "--run-dir", self.run_directory, *arguments)

    def trace_workers(self):
        """Make the workers of the background commands that are started from now on trace their calls."""
        self.environment |= trace.create_environment(self.directory / "trace")

    def read_trace(self):
        return trace.read_calls(self.directory / "trace")

    def block_completion(self):
        """Make the background commands that are started from now on train, but not finish until `allow_completion`."""
        self._rate_limit_path.touch()
        self.environment |= rate_limit.create_environment(self._rate_limit_path)

    def allow_completion(self):
        self._rate_limit_path.unlink()

    def log_passes(self):
        """Prepare the background commands that are started from now on for `kill_in_pass`."""
        self.environment |= kill_in_pass.create_environment(self.directory)

    def kill_in_pass(self, pid):
        kill_in_pass.get_request_path(self.directory, pid).touch()
        wait_until(lambda: not psutil.pid_exists(pid), self.describe_state)
        self._killed_pids.append(pid)

    def assert_lost_passes_were_repeated(self):
        run_counts = [kill_in_pass.count_runs_of_lost_pass(self.directory, pid) for pid in self._killed_pids]
        assert min(run_counts) > 1, run_counts

    def run_training(self, *arguments):
        return run_command("train", self.job_file, "--run-dir", self.run_directory, *arguments)

    def start_worker(self, name, *arguments):
        """Start the workers of one simulated machine."""
        options = "--data-dir", self.directory / name, "--failure-domain", name
        return self.start_command("worker", self.job_file, *options, *arguments)

    def describe_state(self):
        logs = [*self.directory.glob("*.log"), *self.directory.rglob("log.jsonl")]
        return "\n".join(f"{path}:\n{path.read_text()[-1500:]}" for path in sorted(logs))

    def wait_for_commit_records(self, predicate):
        """Return the commit records once every stage has a commit and `predicate` accepts them."""

        def read_accepted_commit_records():
            has_exited = self._has_exited()
            with suppress(StoreUnavailableError):
                commit_records = self.run.read_commit_records()
                if sum(
                    bool(commit_record.commit) for commit_record in commit_records.values()
                ) == self.run.plan.stage_count and predicate(commit_records):
                    return commit_records
            assert not has_exited, f"every command has exited\n{self.describe_state()}"
            return None

        return wait_until(
            read_accepted_commit_records, lambda: f"{self.run.read_commit_records()}\n{self.describe_state()}"
        )

    def wait_for_progress(self):
        """Return the commit records once batches that no stage had applied before this call are complete."""
        commit_records = self.wait_for_commit_records(lambda _: True)
        batch_count = 1 + max(
            len(decode_ids(commit_record.commit.state.applied)) for commit_record in commit_records.values()
        )
        return self.wait_for_commit_records(
            lambda commit_records: (
                decode_ids(commit_records[0].commit.state.complete).range_cardinality(0, batch_count) == batch_count
            )
        )

    def wait_for_replicas(self):
        """Return the commit records once every stage has saved a step and has all its replicas."""
        count = self.settings["cluster.replicas"]
        return self.wait_for_commit_records(
            lambda commit_records: all(
                commit_record.commit.state.step and self.count_own_replicas(commit_record) == count
                for commit_record in commit_records.values()
            )
        )

    def count_own_replicas(self, commit_record):
        return sum(not member.is_standby for member in commit_record.get_members())

    def get_pids(self, stage):
        """Return the process ids of the stage's replicas, the leader's first."""
        return list_pids(self.run, stage)

    def get_status(self):
        result = run_command("status", self.location, "--json")
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)

    def export_checkpoint(self, name):
        result = run_command("checkpoint", self.location, "--output", self.directory / name)
        assert result.returncode == 0, result.stderr
        return self.directory / name

    def assert_saved_versions_are_finite(self):
        """Check every version file. A stage that failed before its first commit has no commit record to read."""
        commits = {
            stage: commit_record.commit
            for stage, commit_record in self.run.read_commit_records().items()
            if commit_record.commit
        }
        assert self.run.fetch_versions(commits).keys() == commits.keys()
        for path in self.run_directory.glob("workers/*/versions/*/*.safetensors"):
            assert all(np.isfinite(tensor).all() for tensor in decode_version(path.read_bytes())[1].values()), path
        return commits

    def assert_audit_passes(self):
        report = api.audit_run(self.location)
        assert report.is_verified, report

    @contextmanager
    def check_promises(self):
        """Observe the job, and on exit assert that no promise was violated. The yielded report is filled in then."""
        assert self.run
        output_directory, report = self.directory / "observer", {}
        with Observer(self.location, output_directory, OBSERVER_PERIODS_S):
            yield report
        report |= create_report(output_directory, Limits())
        assert report["violations"] == []
        assert not [text for text in report["unchecked"] if "step records" in text or "buffer_bytes" in text]


@contextmanager
def slow_processes(pids, factor):
    """Let the processes run for 1 / `factor` of the time while the context is open.

    Each stop is sized by the measured run before it, because a resumed process can preempt this thread for far longer.
    """
    is_stopping = threading.Event()

    def send_signal(number):
        for pid in pids:
            os.kill(pid, number)

    def repeat_lag():
        run_seconds = LAG_PERIOD_SECONDS / factor
        while not is_stopping.is_set():
            send_signal(signal.SIGSTOP)
            time.sleep(min((factor - 1) * run_seconds, LAG_STOP_SECONDS_MAX))
            resumed_at = time.monotonic()
            send_signal(signal.SIGCONT)
            time.sleep(LAG_PERIOD_SECONDS / factor)
            run_seconds = time.monotonic() - resumed_at

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_lag)
        try:
            yield
        finally:
            is_stopping.set()
    future.result()


@contextmanager
def stop_processes(pids):
    """Keep the processes stopped by SIGSTOP while the context is open."""
    processes = [psutil.Process(pid) for pid in pids]
    try:
        for process in processes:
            process.suspend()
        wait_until(lambda: all(process.status() == psutil.STATUS_STOPPED for process in processes))
        yield
    finally:
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.resume()
