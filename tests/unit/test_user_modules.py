"""The process that runs the user's factories imports them as a worker does, whatever its caller has imported."""

import importlib
import logging
import math
import os
import pkgutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial

import psutil
import pytest

from kinetic.errors import ConfigError, KineticError
from kinetic.job.model_sources import compute_source_digests
from kinetic.job.user_modules import activate_import_paths, import_object
from kinetic.job.user_process import _CALL_TIMEOUTS, UserProcess
from tests.cluster.support import wait_until

SCRIPT = """
import pkgutil
from pathlib import Path

def write_module(value):
    Path("recipe.py").write_text(f"VALUE = {{value}}")

{steps}
from kinetic.job.user_process import call_user_code, use_user_process
with use_user_process(["."]):
    value = call_user_code(pkgutil.resolve_name, "recipe:VALUE")
import recipe as current
print(current is recipe, value)
"""


@pytest.mark.parametrize(
    ("steps", "expected_value"),
    [
        ("write_module(1); import recipe", 1),  # bug 168
        ("import sys; sys.dont_write_bytecode = False; write_module(1); import recipe; write_module(2)", 2),
        ("write_module(1); import recipe; recipe.VALUE = 2", 1),
    ],
)
def test_a_call_imports_the_present_source_and_keeps_the_callers_module(tmp_path, steps, expected_value):
    command = [sys.executable, "-B", "-c", SCRIPT.format(steps=steps)]
    result = subprocess.run(command, capture_output=True, text=True, cwd=tmp_path, timeout=60)
    assert result.stdout.strip() == f"True {expected_value}", result.stderr


@pytest.fixture
def process(tmp_path):
    with closing(UserProcess([str(tmp_path)])) as process:
        yield process


def run_source(process, source):
    return process.call_function(partial(exec, source, {}))


def test_a_process_that_has_crashed_is_replaced_by_one_with_the_same_sources(process, tmp_path):
    (tmp_path / "recipe.py").write_text("VALUE = 1")
    read_value = partial(process.call_function, partial(pkgutil.resolve_name, "recipe:VALUE"))
    assert read_value() == 1
    (tmp_path / "recipe.py").write_text("VALUE = 22")
    with pytest.raises(KineticError, match="has ended: exit code 7"):
        process.call_function(partial(os._exit, 7))
    assert read_value() == 1


def test_timeout_counts_from_the_last_progress_and_fails_later_calls_until_it_is_reset(process, tmp_path, monkeypatch):
    source = "import time\ndef run(on_wait):\n    for _ in range(80):\n        on_wait()\n        time.sleep(0.1)"
    (tmp_path / "timed_recipe.py").write_text(source)
    monkeypatch.syspath_prepend(tmp_path)
    run_source(process, "import timed_recipe")
    process.limit_calls(6 / _CALL_TIMEOUTS)
    process.call_function(pkgutil.resolve_name("timed_recipe:run"), lambda: None)
    process.limit_calls(0.2 / _CALL_TIMEOUTS)
    for source in ("import time; time.sleep(60)", "pass"):
        with pytest.raises(KineticError, match=r"has not returned for 0\.2 s"):
            run_source(process, source)
    process.limit_calls(math.inf)
    run_source(process, "import time; time.sleep(0.5)")


def test_only_the_users_modules_have_a_snapshot(process, tmp_path, monkeypatch):
    (target := tmp_path / "target").mkdir()
    (target / "installed_library-1.dist-info").mkdir()
    (target / "installed_library.py").touch()
    (tmp_path / "recipe.py").write_text("import installed_library")
    monkeypatch.syspath_prepend(target)
    run_source(process, "import recipe")
    assert list(process.sources) == [str(tmp_path / "recipe.py")]


def test_errors_and_warnings_reach_the_caller(process, caplog):
    with pytest.raises(ConfigError, match=r"^the cause$"):
        run_source(process, "from kinetic.errors import ConfigError; raise ConfigError('the cause')")
    with pytest.raises(KineticError, match=r"(?s)OwnError: the cause.*Traceback"):
        run_source(process, "class OwnError(Exception): pass\nraise OwnError('the cause')")
    process.call_function(partial(logging.getLogger("kinetic.test").warning, "stage %d", 3))
    assert caplog.messages == ["stage 3"]


def test_all_calls_run_on_one_thread_that_outlasts_their_callers(process):
    with ThreadPoolExecutor(1) as executor:
        pid = executor.submit(process.call_function, os.getpid).result()
    assert process.call_function(threading.get_native_id) == pid
    process.close()
    assert not psutil.pid_exists(pid)


def wait_for_cancellation(path, on_wait):
    path.touch()
    while True:
        on_wait()
        time.sleep(0.01)


def test_a_cancelled_call_keeps_the_process_and_close_ends_a_blocked_one(process, tmp_path):
    def cancel_after_start():
        if path.exists():
            raise TimeoutError

    pid, path = process.call_function(os.getpid), tmp_path / "started"
    with pytest.raises(TimeoutError):
        process.call_function(partial(wait_for_cancellation, path), cancel_after_start)
    assert process.call_function(os.getpid) == pid
    path.unlink()
    with ThreadPoolExecutor(1) as executor:
        call = executor.submit(process.call_function, partial(wait_for_cancellation, path), lambda: None)
        wait_until(path.exists, str)
        process.close()
        assert "has ended" in str(call.exception())


def test_callbacks_of_two_jobs_may_have_modules_of_one_name(tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "path", sys.path.copy())
    for name in ("first", "second"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "job_settings.py").write_text(f"NAME = {name!r}")
        (tmp_path / name / "job_callbacks.py").write_text("from job_settings import NAME")
    for name in ("first", "second", "first"):
        assert import_object("job_callbacks:NAME", [str(tmp_path / name)]) == name


def test_model_source_has_the_imported_layers_of_other_directories(tmp_path, monkeypatch):
    layer = "class Layer:\n    def forward(self): ..."
    for name, source in {
        "job/path_recipe.py": "def build_model():\n    from shared_blocks import shared_layers, installed_layers",
        "shared/shared_blocks.py": "import shared_layers, installed_layers",
        "shared/shared_layers.py": layer,
        "shared/unrelated_layers.py": layer,
        "target/installed_layers.py": layer,
        "target/installed_layers-1.dist-info": "",
    }.items():
        (file := tmp_path / name).parent.mkdir(exist_ok=True)
        file.write_text(source)
        monkeypatch.syspath_prepend(file.parent)
    activate_import_paths(import_paths := [str(tmp_path / "job")])
    importlib.import_module("unrelated_layers")
    importlib.import_module("path_recipe").build_model()
    assert set(compute_source_digests("path_recipe:build_model", import_paths)) == {"path_recipe", "shared_layers"}
