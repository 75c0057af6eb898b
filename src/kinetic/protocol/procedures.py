"""Runs a sequence of `Host` calls as a coroutine. There is no event loop: each callback resumes the coroutine."""

from collections.abc import Callable, Coroutine, Generator, Mapping, Sequence
from functools import partial
from types import coroutine
from typing import Any, TypeVar

from kinetic.protocol.context import ignore_event
from kinetic.protocol.host import Guard, Records, StoreHost

T = TypeVar("T")
K = TypeVar("K")
Call = Callable[[Callable[[T], None]], object]  # starts an operation, and later passes its result to the callback


class StepError(Exception):
    """A request has failed or has lost a race, so the procedure must start again from a read."""


class Procedure:
    def __init__(self, steps: Coroutine[Any, Any, T], on_result: Callable[[T], None] = ignore_event) -> None:
        self._steps, self._on_result = steps, on_result
        self.is_running = True  # clear it to cancel the procedure
        self._resume(None)

    def _resume(self, result: object) -> None:
        if not self.is_running:
            return
        try:
            call = self._steps.send(result)
        except StopIteration as stop:
            self.is_running = False
            self._on_result(stop.value)
        else:
            call(self._resume)


@coroutine
def await_call(call: Call[T]) -> Generator[Call[T], T, T]:
    return (yield call)


async def gather_calls(calls: Mapping[K, Call[T]], is_enough: Callable[[dict[K, T]], bool] | None = None) -> dict[K, T]:
    """Start all `calls`. Return once each has a result, or once `is_enough` accepts the results so far."""
    results: dict[K, T] = {}
    waiters: list[Callable[[dict[K, T]], None]] = []

    def handle_result(key: K, result: T) -> None:
        results[key] = result
        if waiters and (len(results) == len(calls) or (is_enough and is_enough(results))):
            waiters.pop()(dict(results))

    for key, call in calls.items():
        call(partial(handle_result, key))
    return await await_call(waiters.append) if len(results) < len(calls) else results


async def read_records(host: StoreHost, keys: list[str]) -> Records:
    records: Records | None = await await_call(partial(host.read_records, keys))
    if records is None:
        raise StepError("the store did not answer")
    return records


async def swap_record(host: StoreHost, key: str, revision: int, value: bytes, guards: Sequence[Guard] = ()) -> int:
    new_revision: int | None = await await_call(partial(host.swap_record, key, revision, value, guards=guards))
    if new_revision is None:
        raise StepError(f"the store did not accept the record {key!r}")
    return new_revision


async def overwrite_record(host: StoreHost, key: str, value: bytes, guards: Sequence[Guard]) -> None:
    _, revision = (await read_records(host, [key])).get(key, (None, 0))
    await swap_record(host, key, revision, value, guards)
