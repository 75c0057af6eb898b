"""Wraps a worker's stage model, optimizers and reducer, so that each call is appended to the trace."""

import hashlib
import itertools
import os
import secrets
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cache, partial
from pathlib import Path
from typing import Any

import msgspec

from kinetic.interfaces import Arrival, Model, StageModel, StageOptimizer, SumReducer, Tensors
from kinetic.protocol.messages import Kind
from kinetic.protocol.records import CommitId, StageState
from kinetic.protocol.stage.leader import Leader
from kinetic.protocol.stage.stepper import Stepper
from kinetic.worker import stage_builder, worker
from kinetic.worker.driver import Driver
from tests.replay import trace

_NONCE_BYTES = 8


def compute_digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:20]


def compute_state_digest(tensors: Tensors) -> str:
    return compute_digest(b"".join(tensor.tobytes() for _, tensor in sorted(tensors.items())))


@cache
def _open_trace() -> int:
    """Only forked workers call this, so each has a file of its own."""
    path = Path(os.environ[trace.DIRECTORY_VARIABLE], f"{secrets.token_hex(8)}.v{trace.TRACE_VERSION}.jsonl")
    return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)


def _write_call(call: trace.Call) -> None:
    os.write(_open_trace(), msgspec.json.encode(call) + b"\n")


def _append_nonce(sums: bytes) -> bytes:
    """The sums of passes that shed their head are equal, and would otherwise have one digest."""
    return bytes(sums) + secrets.token_bytes(_NONCE_BYTES)


def _remove_nonce(sums: bytes) -> bytes:
    return sums[:-_NONCE_BYTES]


class _Proxy:
    def __init__(self, target: Any) -> None:
        self._target = target

    def __getattr__(self, name: str) -> Any:
        return getattr(self._target, name)


@dataclass(slots=True)
class _TracedSavedContext:
    id: str
    saved_context: Any

    @property
    def nbytes(self) -> int:
        return self.saved_context.nbytes

    @property
    def is_head_unused(self) -> bool:
        return self.saved_context.is_head_unused

    def spill_values(self, spill_bytes: Any) -> None:
        self.saved_context.spill_values(spill_bytes)

    def take_interim(self) -> bytes:
        output = self.saved_context.take_interim()
        _write_call(trace.TakeInterim(self.id, compute_digest(output)))
        return output


class _TracedStage:
    def __init__(self, model: StageModel, stage: int, *, updates_on_forward: bool) -> None:
        self._model, self._stage, self.read_examples = model, stage, model.read_examples
        self._true_kind = Kind.FEEDBACK if updates_on_forward else Kind.UPDATE
        self._saved_context_ids = map(f"{secrets.token_hex(4)}-{{}}".format, itertools.count())
        self._accumulated: list[list[str]] = [[] for _ in Kind]

    def load_weights(self, data: bytes) -> tuple[str, Any]:
        return compute_digest(data), self._model.load_weights(data)

    def forward(
        self,
        weights: tuple[str, Any],
        ids: range,
        payload: bytes,
        *,
        accumulate: bool,
        is_backlogged: bool,
        needs_interim: bool = False,
        is_shedding: bool = False,
    ) -> tuple[bytes, _TracedSavedContext]:
        output, saved_context = self._model.forward(
            weights[1],
            ids,
            payload,
            accumulate=accumulate,
            is_backlogged=is_backlogged,
            needs_interim=needs_interim,
            is_shedding=is_shedding,
        )
        saved_context_id = next(self._saved_context_ids)
        self._accumulated[Kind.UPDATE] += [saved_context_id] * accumulate
        inputs = ids.start, weights[0], compute_digest(payload), accumulate, is_backlogged, needs_interim, is_shedding
        _write_call(trace.Forward(self._stage, saved_context_id, *inputs, compute_digest(output)))
        return output, _TracedSavedContext(saved_context_id, saved_context)

    def backward(
        self, saved_context: _TracedSavedContext, gradient: bytes, *, accumulate: bool, is_interim: bool = False
    ) -> bytes:
        output = self._model.backward(
            saved_context.saved_context, gradient, accumulate=accumulate, is_interim=is_interim
        )
        self._accumulated[Kind.INTERIM if is_interim else self._true_kind] += [saved_context.id] * accumulate
        _write_call(trace.Backward(saved_context.id, compute_digest(gradient), is_interim, compute_digest(output)))
        return output

    def take_update(self, *, is_remote: bool) -> bytes:
        return self._trace_sums(Kind.UPDATE, is_remote, self._model.take_update(is_remote=is_remote))

    def take_interim(self, *, is_remote: bool) -> bytes:
        return self._trace_sums(Kind.INTERIM, is_remote, self._model.take_interim(is_remote=is_remote))

    def take_feedback(self, *, is_remote: bool) -> bytes:
        return self._trace_sums(Kind.FEEDBACK, is_remote, self._model.take_feedback(is_remote=is_remote))

    def _trace_sums(self, kind: Kind, is_remote: bool, sums: bytes) -> bytes:
        saved_context_ids, self._accumulated[kind] = self._accumulated[kind], []
        sums = _append_nonce(sums)
        _write_call(trace.TakeSums(kind, saved_context_ids, is_remote, compute_digest(sums)))
        return sums


class _TracedOptimizer(_Proxy):
    def __init__(self, optimizer: StageOptimizer, stage: int, state_digest: str | None) -> None:
        super().__init__(optimizer)
        self._id = secrets.token_hex(4)
        _write_call(trace.CreateOptimizer(self._id, stage, state_digest))

    def read_origin(self, sums: bytes) -> Any:
        return self._target.read_origin(_remove_nonce(sums))

    def add_update(self, sums: bytes) -> None:
        _write_call(trace.AddSums(self._id, Kind.UPDATE, compute_digest(sums), None))
        self._target.add_update(_remove_nonce(sums))

    def add_interim(self, sums: bytes, arrival: Arrival) -> None:
        _write_call(trace.AddSums(self._id, Kind.INTERIM, compute_digest(sums), arrival))
        self._target.add_interim(_remove_nonce(sums), arrival)

    def add_feedback(self, sums: bytes, arrival: Arrival) -> None:
        _write_call(trace.AddSums(self._id, Kind.FEEDBACK, compute_digest(sums), arrival))
        self._target.add_feedback(_remove_nonce(sums), arrival)

    def apply_update(self, step: int, progress: float) -> None:
        _write_call(trace.ApplyUpdate(self._id, step, progress))
        self._target.apply_update(step, progress)

    def dump_weights(self) -> bytes:
        weights = self._target.dump_weights()
        _write_call(trace.DumpWeights(self._id, compute_digest(weights)))
        return weights

    def dump_state(self, commit_id: CommitId) -> Tensors:
        state = self._target.dump_state()
        _write_call(trace.DumpState(self._id, commit_id, compute_state_digest(state)))
        return state


class _TracedReducer(_Proxy):
    def merge_sums(self, slices: Sequence[bytes], *, is_feedback: bool) -> bytes:
        total = _append_nonce(self._target.merge_sums(list(map(_remove_nonce, slices)), is_feedback=is_feedback))
        _write_call(trace.MergeSums(list(map(compute_digest, slices)), is_feedback, compute_digest(total)))
        return total


class _TracedModel(_Proxy):
    def __init__(self, model: Model, rule: str) -> None:
        super().__init__(model)
        self._rule = rule

    def create_stage(self, stage: int, **options: bool) -> _TracedStage:
        return _TracedStage(
            self._target.create_stage(stage, **options), stage, updates_on_forward=self._rule == "synthetic"
        )

    def create_optimizer(self, stage: int, state: Tensors | None) -> _TracedOptimizer:
        digest = None if state is None else compute_state_digest(state)
        return _TracedOptimizer(self._target.create_optimizer(stage, state), stage, digest)


def install_tracer() -> None:
    create_model, create_reducer = stage_builder.create_job_model, worker.create_job_reducer
    create_snapshot = Driver.create_snapshot

    def create_traced_model(config: Any, *arguments: Any, **options: Any) -> Model:
        return _TracedModel(create_model(config, *arguments, **options), config.training.rule)

    def create_traced_reducer(config: Any) -> SumReducer:
        return _TracedReducer(create_reducer(config))

    def create_traced_snapshot(
        driver: Driver,
        stage: int,
        commit_id: CommitId,
        state: StageState,
        dump_state: Callable[..., Tensors],
        on_result: Any,
    ) -> None:
        create_snapshot(driver, stage, commit_id, state, lambda: dump_state(commit_id), on_result)

    def transfer_traced_term(leader: Leader, stepper: Stepper) -> None:
        optimizer: Any = stepper.optimizer
        optimizer.dump_state = partial(optimizer.dump_state, CommitId(leader.term, 0))
        transfer_term(leader, stepper)
        del optimizer.dump_state  # If the transfer is cancelled, the leader commits instead.

    transfer_term, Leader._transfer_term = Leader._transfer_term, transfer_traced_term
    stage_builder.create_job_model, worker.create_job_reducer = create_traced_model, create_traced_reducer
    Driver.create_snapshot = create_traced_snapshot
