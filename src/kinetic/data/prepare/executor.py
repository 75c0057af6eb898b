"""Apply a function to clips in a process pool, in order, with bounded memory and a progress bar."""

import importlib
import itertools
import multiprocessing
import os
import signal
import threading
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from contextlib import contextmanager
from typing import TypeVar

from rich.console import Console
from rich.progress import MofNCompleteColumn, Progress
from threadpoolctl import threadpool_limits

from kinetic.data.prepare.clips import Clip, InvalidClipError
from kinetic.data.prepare.invalid_clips import InvalidClips
from kinetic.errors import KineticError
from kinetic.resources import count_cores

CLIPS_PER_PROCESS_MIN = 200  # by default; a process takes about as long to start as this many short clips
TASK_CLIPS_MAX = 64
TASK_AUDIO_SECONDS = 120.0

Result = TypeVar("Result")


class ClipExecutor:
    def __init__(self, executor: Executor, process_count: int, progress: Progress, invalid_clips: InvalidClips) -> None:
        self._executor, self._pending_max, self.progress = executor, 2 * process_count, progress
        self.invalid_clips = invalid_clips

    def map_clips(
        self,
        description: str,
        function: Callable[[int, Clip], Result],
        clips: Sequence[Clip],
        audio_seconds: Sequence[float] | None = None,
    ) -> Iterator[tuple[Clip, Result]]:
        """Yield each valid clip with `function(index, clip)` in order, and add the others to `invalid_clips`.

        `audio_seconds` is the length of audio that each clip produces, which limits the size of a task's result.
        """
        progress_id = self.progress.add_task(description, total=len(clips))
        submissions = (
            self._executor.submit(_run_task, function, task.start, clips[task])
            for task in _partition_clips(audio_seconds or [0.0] * len(clips))
        )
        pending = deque(itertools.islice(submissions, self._pending_max))
        clip_iterator = iter(clips)
        while pending:
            results = pending.popleft().result()
            pending.extend(itertools.islice(submissions, 1))
            for result, clip in zip(results, clip_iterator, strict=False):
                if isinstance(result, InvalidClipError):
                    self.invalid_clips.messages.append(str(result))
                else:
                    yield clip, result
            self.invalid_clips.enforce_limit()
            self.progress.advance(progress_id, len(results))


@contextmanager
def open_executor(
    process_count: int | None, clip_count: int, show_progress: bool, invalid_clips: InvalidClips
) -> Iterator[ClipExecutor]:
    """Threads would be slower than one process on short clips, whose work mostly holds the interpreter lock."""
    if process_count is None:
        process_count = max(1, min(count_cores(), clip_count // CLIPS_PER_PROCESS_MIN))
    executor: Executor = (
        ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"), _initialize_process)
        if process_count > 1
        else ThreadPoolExecutor(1)
    )
    columns = (*Progress.get_default_columns(), MofNCompleteColumn())
    try:
        with (
            Progress(*columns, console=Console(stderr=True), disable=not show_progress) as progress,
            threadpool_limits(1),
        ):
            yield ClipExecutor(executor, process_count, progress, invalid_clips)
    except BrokenProcessPool as error:
        raise KineticError(
            "a prepare process was killed or failed to start; a script must call prepare_shards under "
            '`if __name__ == "__main__":`, and a lower process_count needs less memory'
        ) from error
    finally:
        # An interrupted `shutdown` never stops the processes, and only the main thread gets `KeyboardInterrupt`.
        with ThreadPoolExecutor(1) as shutdown_executor:
            shutdown_executor.submit(executor.shutdown, cancel_futures=True).result()


def _initialize_process() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the parent process shuts the pool down
    importlib.import_module("numpy")  # the limit applies only to a BLAS library that is already loaded
    threadpool_limits(1)
    threading.Thread(target=_exit_with_parent, daemon=True).start()


def _exit_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)


def _partition_clips(audio_seconds: Sequence[float]) -> Iterator[slice]:
    start, total_seconds = 0, 0.0
    for stop, seconds in enumerate(audio_seconds, 1):
        total_seconds += seconds
        if total_seconds >= TASK_AUDIO_SECONDS or stop - start == TASK_CLIPS_MAX or stop == len(audio_seconds):
            yield slice(start, stop)
            start, total_seconds = stop, 0.0


def _run_task(
    function: Callable[[int, Clip], Result], first_index: int, clips: Sequence[Clip]
) -> list[Result | InvalidClipError]:
    results: list[Result | InvalidClipError] = []
    for index, clip in enumerate(clips, first_index):
        try:
            results.append(function(index, clip))
        except InvalidClipError as error:
            results.append(error)
    return results
