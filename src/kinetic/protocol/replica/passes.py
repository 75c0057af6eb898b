"""Queues the model's passes. Their functions run on another thread, so they read no attempt."""

from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from kinetic.errors import NonFiniteError
from kinetic.interfaces import StageModel
from kinetic.protocol.context import Context
from kinetic.protocol.replica.attempt import Attempt, Version
from kinetic.protocol.replica.buffer import Buffer

ForwardResult = tuple[
    bytes, bytes, Any, bytes
]  # the payload as it is held, the output, the saved context, an interim gradient


class Passes:
    def __init__(self, context: Context, model: StageModel, buffer: Buffer) -> None:
        self._plan, self._host, self._model, self._buffer = context.plan, context.host, model, buffer
        self._stage, self._is_last = context.stage, context.stage == context.plan.stage_count - 1
        self._unspilled: list[Attempt] = []  # not empty while a job that spills their gradients is queued

    def run_read(self, attempt: Attempt, on_result: Callable[[object], None]) -> None:
        batch = attempt.batch

        def read_examples() -> object:
            try:
                return self._model.read_examples(self._plan.get_microbatch_ids(batch))
            except NonFiniteError as error:
                raise self._plan.locate_error(error, [batch]) from None

        self._host.run_pass(read_examples, on_result, ("read", self._stage, batch))

    def run_forward(
        self,
        attempt: Attempt,
        version: Version,
        accumulate: bool,
        is_shedding: bool,
        on_result: Callable[[ForwardResult], None],
    ) -> None:
        batch, payload, needs_interim = attempt.batch, attempt.payload, attempt.has_interim
        is_backlogged = self._buffer.admit_attempt()
        place_bytes = self._buffer.spill_bytes if self._buffer.is_spilling else _keep_bytes

        def run_pass() -> ForwardResult:
            if version.weights is None:
                if place_bytes is not _keep_bytes:  # the message may be shared with the leader
                    version.message = replace(version.message, data=place_bytes(version.message.data))
                version.weights = self._model.load_weights(version.message.data)
            held_payload = place_bytes(payload)
            try:
                output, saved_context = self._model.forward(
                    version.weights,
                    self._plan.get_microbatch_ids(batch),
                    held_payload,
                    accumulate=accumulate,
                    is_backlogged=is_backlogged,
                    needs_interim=needs_interim,
                    is_shedding=is_shedding,
                )
            except NonFiniteError as error:
                raise self._plan.locate_error(error, [batch]) from None
            if self._is_last:  # its output is the true gradient
                return b"", place_bytes(output), None, b""
            if place_bytes is not _keep_bytes:
                saved_context.spill_values(place_bytes)
            return (
                held_payload,
                place_bytes(output),
                saved_context,
                saved_context.take_interim() if needs_interim else b"",
            )

        self._host.run_pass(run_pass, on_result, ("forward", self._stage, batch))

    def run_backward(
        self, attempt: Attempt, gradient: bytes, accumulate: bool, is_interim: bool, on_result: Callable[[bytes], None]
    ) -> None:
        batch, saved_context = attempt.batch, attempt.saved_context

        def run_pass() -> bytes:
            try:
                return self._model.backward(saved_context, gradient, accumulate=accumulate, is_interim=is_interim)
            except NonFiniteError as error:
                raise self._plan.locate_error(error, [batch]) from None

        self._host.run_pass(run_pass, on_result, ("interim backward" if is_interim else "backward", self._stage, batch))

    def spill_gradient(self, attempt: Attempt) -> None:
        self._unspilled.append(attempt)
        if len(self._unspilled) == 1:
            self._start_spill()

    def _start_spill(self) -> None:
        """One job takes all gradients that have arrived, since they may arrive much faster than passes end."""
        gradients = [attempt.gradient or b"" for attempt in self._unspilled]
        self._host.run_pass(lambda: list(map(self._buffer.spill_bytes, gradients)), self._finish_spill)

    def _finish_spill(self, gradients: list[bytes]) -> None:
        for attempt, gradient in zip(self._unspilled, gradients, strict=False):
            if attempt.gradient is not None:
                attempt.gradient = gradient
        del self._unspilled[: len(gradients)]
        if self._unspilled:
            self._start_spill()


def _keep_bytes(data: bytes) -> bytes:
    return data
