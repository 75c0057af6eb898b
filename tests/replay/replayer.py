"""Recomputes a traced run in one process, from the data and the seeded initial weights.

The trace says only which version each pass used, and which passes each step summed. Every value is recomputed: a pass
of a batch starts from that batch's data, whatever bytes the worker had been given, and a new leader continues from the
replay's own state. Abandoned terms are recomputed too, because later stages may have trained on their outputs.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any

from threadpoolctl import threadpool_limits

from kinetic.interfaces import StageOptimizer, Tensors
from kinetic.job.record import create_job_model, create_job_reducer, open_job_dataset
from kinetic.job.run import Run
from kinetic.protocol.messages import Kind
from kinetic.protocol.records import CommitId
from tests.replay import trace


@dataclass
class History:
    """What an optimizer's state consists of: the passes of each step, and the passes of its corrections."""

    steps: list[list[trace.Forward]] = field(default_factory=list)
    corrections: dict[Kind, list[trace.Forward]] = field(default_factory=lambda: {Kind.INTERIM: [], Kind.FEEDBACK: []})
    relayed_sum_count: int = 0  # merged from several replicas

    def copy(self) -> "History":
        corrections = {kind: passes.copy() for kind, passes in self.corrections.items()}
        return History(self.steps.copy(), corrections, self.relayed_sum_count)


@dataclass
class Term:
    stage: int
    optimizer: StageOptimizer
    history: History
    parent: "Term | None"  # the term whose snapshot this one started from
    base_step: int
    number: int | None = None  # unknown for a term that never took a snapshot
    open_passes: list[trace.Forward] = field(default_factory=list)


class Replayer:
    def __init__(self, run: Run, calls: Iterable[trace.Call]) -> None:
        if run.job.checkpoint_path:
            raise ValueError(f"{run.location} started from a checkpoint; a replay starts from the initial weights")
        self._plan = plan = run.plan
        self._model = create_job_model(
            run.config, open_job_dataset(run.config), run.import_paths, run.job.model_profile
        )
        self._reducer = create_job_reducer(run.config)
        self._stages = [self._model.create_stage(stage) for stage in range(plan.stage_count)]
        self._forwards: dict[str, trace.Forward] = {}  # by saved context id
        self._backwards: dict[tuple[str, bool], trace.Backward] = {}  # by saved context id and `is_interim`
        self._origins: dict[str, list[Any]] = defaultdict(list)  # the calls that returned each digest
        self._outputs: dict[tuple[type, str], bytes] = {}  # by the type of the call and its saved context id
        self._weights: dict[str, bytes] = {}
        self._states: dict[str, tuple[Tensors, History, Term]] = {}
        self.terms: dict[str, Term] = {}  # by optimizer id
        self.versions: dict[str, list[tuple[Term, int]]] = defaultdict(list)  # each digest's terms and steps
        self.snapshots: dict[tuple[int, CommitId], tuple[Tensors, History]] = {}
        with threadpool_limits(1):  # as in a worker, so that products are summed in the same order
            for call in calls:
                if isinstance(call, trace.OptimizerCall):
                    self._replay_optimizer_call(call)
                else:
                    self._index_call(call)

    def get_batch(self, forward: trace.Forward) -> int:
        return (forward.first_id - self._plan.first_microbatch) // self._plan.batch_microbatches

    def get_weights(self, digest: str) -> bytes:
        return self._weights[digest]

    def get_backward(self, forward: trace.Forward, *, is_interim: bool) -> trace.Backward:
        return self._backwards[forward.saved_context_id, is_interim]

    def find_term_number(self, term: Term, step: int) -> int | None:
        """Return the number of the term that made `step`: `term`, or one of its ancestors."""
        while term.parent and step <= term.base_step:
            term = term.parent
        return term.number

    def list_gradient_paths(self, forward: trace.Forward) -> list[list[trace.Forward]]:
        """Return the forward passes from `forward` to the loss, for each path that computed its true gradient."""
        if forward.stage == self._plan.stage_count - 1:
            return [[forward]]
        origins = self._origins[self.get_backward(forward, is_interim=False).gradient]
        successors = [
            self._forwards[origin.saved_context_id] for origin in origins if not getattr(origin, "is_interim", False)
        ]
        return [
            [forward, *path]
            for successor in successors
            if successor.payload == forward.output
            for path in self.list_gradient_paths(successor)
        ]

    def compute_gradient(self, forward: trace.Forward, *, is_interim: bool) -> bytes:
        """Return the gradient that the saved context of `forward` got from the next stage."""
        digest = self.get_backward(forward, is_interim=is_interim).gradient
        return self._compute_output(self._origins[digest][0], forward.first_id)

    def _index_call(self, call: Any) -> None:
        self._origins[call.output].append(call)
        if isinstance(call, trace.Forward):
            self._forwards[call.saved_context_id] = call
        elif isinstance(call, trace.Backward):
            self._backwards[call.saved_context_id, call.is_interim] = call

    def _replay_optimizer_call(self, call: trace.OptimizerCall) -> None:
        if isinstance(call, trace.CreateOptimizer):
            state, history, parent = self._states[call.state] if call.state else (None, History(), None)
            optimizer = self._model.create_optimizer(call.stage, state and _copy_tensors(state))
            self.terms[call.optimizer_id] = Term(call.stage, optimizer, history.copy(), parent, len(history.steps))
            return
        term = self.terms[call.optimizer_id]
        optimizer, history = term.optimizer, term.history
        match call:
            case trace.AddSums():
                sums, passes = self._compute_sums(call.sums, history), list(self._list_passes(call.sums))
                if call.kind == Kind.UPDATE:
                    optimizer.add_update(sums)
                    term.open_passes += passes
                else:
                    add_sums = optimizer.add_interim if call.kind == Kind.INTERIM else optimizer.add_feedback
                    add_sums(sums, call.arrival)
                    history.corrections[call.kind] += passes
            case trace.ApplyUpdate():
                optimizer.apply_update(len(history.steps), call.progress)
                history.steps.append(term.open_passes)
                term.open_passes = []
            case trace.DumpWeights():
                self._weights[call.output] = bytes(optimizer.dump_weights())
                self.versions[call.output].append((term, len(history.steps)))
            case trace.DumpState():
                term.number, snapshot = call.commit_id.term, (_copy_tensors(optimizer.dump_state()), history.copy())
                self._states[call.output], self.snapshots[term.stage, call.commit_id] = (*snapshot, term), snapshot

    def _list_passes(self, digest: str) -> Iterator[trace.Forward]:
        call = self._origins[digest][0]
        if isinstance(call, trace.MergeSums):
            for part in call.parts:
                yield from self._list_passes(part)
        else:
            yield from (self._forwards[saved_context_id] for saved_context_id in call.saved_context_ids)

    def _compute_sums(self, digest: str, history: History) -> bytes:
        call = self._origins[digest][0]
        if isinstance(call, trace.MergeSums):
            history.relayed_sum_count += len(call.parts) > 1
            parts = [self._compute_sums(part, history) for part in call.parts]
            return self._reducer.merge_sums(parts, is_feedback=call.is_feedback)
        for forward in self._list_passes(digest):
            self._run_passes(forward, call.kind, accumulate=True)
        model = self._stages[forward.stage]
        return (model.take_update, model.take_interim, model.take_feedback)[call.kind](is_remote=call.is_remote)

    def _compute_output(self, call: trace.Forward | trace.TakeInterim | trace.Backward, first_id: int) -> bytes:
        forward = self._forwards[call.saved_context_id]
        if forward.first_id != first_id:
            raise ValueError(f"a pass of microbatch {first_id} was given the result of microbatch {forward.first_id}")
        if isinstance(call, trace.Backward):
            return self._run_passes(forward, Kind.INTERIM if call.is_interim else Kind.FEEDBACK, accumulate=False)
        if (key := (type(call), call.saved_context_id)) not in self._outputs:
            output, saved_context = self._run_forward(forward, accumulate=False)
            self._outputs[key] = bytes(saved_context.take_interim() if isinstance(call, trace.TakeInterim) else output)
        return self._outputs[key]

    def _run_forward(self, call: trace.Forward, *, accumulate: bool) -> tuple[bytes, Any]:
        model, ids = self._stages[call.stage], self._plan.get_microbatch_ids(self.get_batch(call))
        payload = self._compute_output(self._origins[call.payload][0], call.first_id) if call.stage else b""
        options = {"accumulate": accumulate, "is_backlogged": call.is_backlogged, "needs_interim": call.needs_interim}
        return model.forward(
            model.load_weights(self._weights[call.weights]), ids, payload, **options, is_shedding=call.is_shedding
        )

    def _run_passes(self, forward: trace.Forward, kind: Kind, *, accumulate: bool) -> bytes:
        """Run the passes of one saved context until one yields sums of `kind`, and return that pass's result."""
        model, has_predictor = self._stages[forward.stage], self._plan.has_predictor(forward.stage)
        if kind == Kind.UPDATE and (has_predictor or forward.stage == self._plan.stage_count - 1):
            return self._run_forward(forward, accumulate=accumulate)[0]
        # A saved context remembers its synthetic gradient only if its forward pass accumulated, and corrections use it.
        is_counted = accumulate and forward.is_accumulated
        saved_context = self._run_forward(forward, accumulate=is_counted)[1]
        if is_counted:
            model.take_update(is_remote=False)
        if (forward.saved_context_id, True) in self._backwards:
            gradient, is_last_pass = self.compute_gradient(forward, is_interim=True), kind == Kind.INTERIM
            result = model.backward(saved_context, gradient, accumulate=accumulate and is_last_pass, is_interim=True)
            if is_last_pass:
                return bytes(result)
        return bytes(
            model.backward(saved_context, self.compute_gradient(forward, is_interim=False), accumulate=accumulate)
        )


def _copy_tensors(tensors: Mapping[str, Any]) -> Tensors:
    return {name: tensor.copy() for name, tensor in tensors.items()}
