"""A fake model whose weights, activations and gradients record exactly what produced them.

Every optimizer state is an immutable node with a parent pointer. The checkers read these nodes, and so do not depend
on the protocol's ledgers. Sets of batches are integers with one bit for each batch.
"""

from collections import Counter
from dataclasses import dataclass, field, replace
from weakref import WeakValueDictionary

import numpy as np

from kinetic.interfaces import LeadLimit

SAVED_CONTEXT_BYTES = 50_000


class Violation(Exception):
    def __init__(self, checker, message):
        super().__init__(f"{checker}: {message}")
        self.checker = checker


def create_mask(batches):
    return sum(1 << batch for batch in set(batches))


def list_batches(mask):
    return [batch for batch in range(mask.bit_length()) if mask >> batch & 1]


def get_saved_context_bytes(scenario, batch):
    """With `has_uneven_batches`, most batches are short, and one longer than all before it keeps appearing."""
    return round(SAVED_CONTEXT_BYTES * (batch * 0.618 % 1) ** 3) if scenario.has_uneven_batches else SAVED_CONTEXT_BYTES


def get_batch(plan, ids):
    batch = (ids.start - plan.first_microbatch) // plan.batch_microbatches
    if ids.stop != min(ids.start + plan.batch_microbatches, plan.microbatch_count) or batch < 0:
        raise Violation("P1", f"{ids} is not a batch of the job")
    return batch


class Blob:
    """Stands for `byte_count` bytes that encode `value`. It counts itself in `usage` until it is garbage."""

    __slots__ = ("_byte_count", "_category", "_usage", "value")

    def __init__(self, value, byte_count):
        self.value, self._byte_count, self._usage = value, byte_count, None

    def __len__(self):
        return self._byte_count

    def __del__(self):
        if self._usage is not None:
            self._usage[self._category] -= 1

    def count_in(self, usage, category):
        self._usage, self._category = usage, category
        usage[category] += 1
        return self


@dataclass(slots=True, eq=False, repr=False)
class BatchGradient:
    """One batch's part of an update or of a correction."""

    batch: int
    state: "State"  # the version that made the forward pass
    lineage: tuple = ()  # for a gradient: the versions that it passed through, from this stage on
    is_interim: bool = False
    source: "Activation | None" = None  # for an update of a forward pass: its input


@dataclass(slots=True, eq=False, repr=False)
class State:
    stage: int
    parent: "State | None" = None
    step: int = 0
    weights_term: int = 0
    feedback_step: int = 0  # with `fed_back`, what a run of release 0.2.0 has left
    applied: int = 0
    fed_back: int = 0
    had_feedback: int = 0  # the batches with a true gradient in the predictor since then
    had_interim: int = 0
    awaiting_count: int = 0  # interim gradients that no true one has replaced, by the counts of the arrivals
    # What distinguishes it from its parent.
    updates: tuple = ()
    feedback: tuple = ()
    interim: tuple = ()
    is_dumped: bool = False

    def create_child(self, **changes):
        return replace(
            self, **{"updates": (), "feedback": (), "interim": (), "is_dumped": False, **changes}, parent=self
        )

    def get_weights_state(self):
        """Return the ancestor that made these weights. Corrections leave the stage's weights unchanged."""
        state = self
        while state.feedback or state.interim:
            state = state.parent
        return state


class Registry:
    """Stands for the content of version files, which hold only an index."""

    def __init__(self):
        self._states = []

    def dump_state(self, state):
        self._states.append(state)
        state.is_dumped = True
        return {"model/state": np.array([len(self._states) - 1])}

    def load_state(self, tensors):
        return self._states[tensors["model/state"][0]]


@dataclass(frozen=True, slots=True, eq=False)
class Activation:
    stage: int
    batch: int
    source: "Activation | None"
    state: State


@dataclass(frozen=True, slots=True, eq=False)
class Gradient:
    of: Activation | None
    lineage: tuple
    is_interim: bool


class SavedContext:
    """Counts itself and its version in the model for as long as the protocol holds a reference to it."""

    is_head_unused = False

    def __init__(self, model, weights, payload, output, interim, nbytes):
        self._model, self.weights, self.payload, self.output, self._interim = model, weights, payload, output, interim
        self.nbytes, self.is_consumed = nbytes, False
        model.usage["saved_contexts"] += 1
        model.usage["saved_context bytes"] += nbytes
        model.stashed_versions[weights] += 1
        model.stashed_batches[output.batch] += 1

    def spill_values(self, spill_bytes):
        """It has no arrays."""

    def take_interim(self):
        interim, self._interim = self._interim, None
        if interim is None:
            raise Violation("P2", "take_interim was called on a saved context that has no interim gradient")
        return interim

    def __del__(self):
        versions = self._model.stashed_versions
        self._model.usage["saved_contexts"] -= 1
        self._model.usage["saved_context bytes"] -= self.nbytes
        self._model.stashed_batches[self.output.batch] -= 1
        versions[self.weights] -= 1
        if not versions[self.weights]:
            del versions[self.weights]


class FakeStageModel:
    """`on_work` gets the cost of each call, as a share of a pass's."""

    def __init__(self, scenario, stage, on_forward, on_work):
        self._scenario, self._plan, self._stage, self._on_forward = scenario, scenario.plan, stage, on_forward
        self._is_last = stage == scenario.plan.stage_count - 1
        self._is_synthetic = scenario.plan.rule == "synthetic"
        self._updates, self._interim, self._feedback = [], [], []
        self.usage, self.stashed_versions, self.stashed_batches = Counter(), Counter(), Counter()
        self._on_work, self._examples = on_work, WeakValueDictionary()

    def load_weights(self, data):
        return Blob(data.value, len(data)).count_in(self.usage, "versions")

    def read_examples(self, ids):
        self._on_work(self._scenario.read_share)
        self._examples[ids] = examples = set(ids)
        return examples

    def forward(self, weights, ids, payload, *, accumulate, is_backlogged, needs_interim, is_shedding):
        stage, batch, state = self._stage, get_batch(self._plan, ids), weights.value
        source = payload.value if payload else None
        if ((source.stage, source.batch) if source else (-1, batch)) != (stage - 1, batch) or state.stage != stage:
            raise Violation("P1", f"stage {stage} ran batch {batch} on the output of another stage or batch")
        if accumulate:
            if not (self._is_synthetic or self._is_last):
                raise Violation("P1", f"stage {stage} has no gradient to accumulate in the forward pass")
            self._updates.append(BatchGradient(batch, state, source=source))
        is_reading = not stage and self._examples.pop(ids, None) is None
        self._on_work((0.5 if is_shedding else 1) + is_reading * self._scenario.read_share)
        self._on_forward(batch, state, is_shedding)
        byte_count = self._scenario.activation_bytes
        if self._is_last:
            return Blob(Gradient(source, (state,), False), byte_count).count_in(self.usage, "outputs"), None
        activation = Activation(stage, batch, source, state)
        interim = Blob(Gradient(source, (state,), True), byte_count) if needs_interim else None
        if needs_interim and (batch + stage) % 3 == 0:  # a head without trust has none to give
            interim = b""
        output = Blob(activation, byte_count).count_in(self.usage, "outputs")
        return output, SavedContext(
            self, weights, payload, activation, interim, get_saved_context_bytes(self._scenario, batch)
        )

    def backward(self, saved_context, gradient, *, accumulate, is_interim):
        gradient, batch, state = gradient.value, saved_context.output.batch, saved_context.weights.value
        if gradient.of is not saved_context.output or gradient.is_interim != is_interim or saved_context.is_consumed:
            raise Violation("P2", f"stage {self._stage} ran batch {batch} backward on the wrong gradient, or twice")
        saved_context.is_consumed, lineage = not is_interim, (state, *gradient.lineage)
        if accumulate:
            sums = self._interim if is_interim else self._feedback if self._is_synthetic else self._updates
            sums.append(BatchGradient(batch, state, lineage, is_interim))
        self._on_work(1)
        if not self._stage:
            return b""
        return Blob(Gradient(saved_context.output.source, lineage, is_interim), self._scenario.activation_bytes)

    def take_update(self, *, is_remote):
        return self._take_sums(self._updates)

    def take_interim(self, *, is_remote):
        return self._take_sums(self._interim)

    def take_feedback(self, *, is_remote):
        return self._take_sums(self._feedback)

    def _take_sums(self, sums):
        blob = Blob(tuple(sums), self._scenario.weights_bytes)
        sums.clear()
        return blob


@dataclass
class FakeReducer:
    statistics: Counter = field(default_factory=Counter)

    def merge_sums(self, sums, *, is_feedback):
        self.statistics["sums"] += len(sums) > 1
        return Blob(tuple(gradient for blob in sums for gradient in blob.value), len(sums[0]))

    def split_sum(self, data, chunk_bytes):
        """Each chunk names its index and all that the whole contains."""
        sizes = [min(chunk_bytes, len(data) - start) for start in range(0, len(data), chunk_bytes)]
        return [Blob(((index, len(sizes)), data.value), size) for index, size in enumerate(sizes)]

    def merge_chunks(self, index, chunks):
        position = chunks[0].value[0]
        if position[0] != index or any(chunk.value[0] != position for chunk in chunks):
            raise Violation("P1", f"the total at index {index} has the chunks {[item.value[0] for item in chunks]}")
        return Blob((position, tuple(gradient for chunk in chunks for gradient in chunk.value[1])), len(chunks[0]))

    def join_sum(self, chunks):
        value = chunks[0].value[1]
        if [chunk.value for chunk in chunks] != [((index, len(chunks)), value) for index in range(len(chunks))]:
            raise Violation("P1", "the joined chunks are not those of one sum or version")
        self.statistics["joins"] += 1
        return Blob(value, sum(map(len, chunks)))

    split_weights, join_weights = split_sum, join_sum


def select_lead_limit(scenario, state):
    """The limit of a stage without trust rises and falls, and only that of an odd stage covers an outage."""
    return LeadLimit(1 + state.step // 3 % scenario.lead_steps_max, covers_outage=bool(state.stage % 2))


class FakeOptimizer:
    """`on_work` gets the cost of each call, as a share of a step's."""

    def __init__(self, cluster, state, term, on_work):
        self._cluster, self._state, self._term, self._on_work = cluster, state, term, on_work
        self._updates = []

    def add_update(self, sums):
        self._on_work(0.05)
        self._updates += sums.value

    def add_interim(self, sums, arrival):
        mask = self._read_corrections(sums, arrival, is_interim=True)
        self._state = self._state.create_child(interim=sums.value, had_interim=self._state.had_interim | mask)
        self._state.awaiting_count += arrival.batch_count

    def add_feedback(self, sums, arrival):
        mask = self._read_corrections(sums, arrival, is_interim=False)
        self._state = self._state.create_child(feedback=sums.value, had_feedback=self._state.had_feedback | mask)
        self._state.awaiting_count -= arrival.interim_count

    def apply_update(self, step, progress):
        parent, updates, self._updates = self._state, tuple(self._updates), []
        if step != parent.step or not updates or not 0 <= progress <= 1:
            raise Violation("P1", f"stage {parent.stage} at step {parent.step} got step={step}, progress={progress}")
        self._on_work(1)
        applied = parent.applied | create_mask(gradient.batch for gradient in updates)
        self._state = parent.create_child(step=step + 1, weights_term=self._term, applied=applied, updates=updates)
        self._cluster.checkers.check_step(self._state)

    def dump_weights(self):
        return Blob(self._state, self._cluster.scenario.weights_bytes)

    def dump_state(self):
        self._on_work(0.3)
        return self._cluster.registry.dump_state(self._state)

    def get_metrics(self):
        return {"trust": self._cluster.scenario.trust}

    def get_lead_limit(self):
        return LeadLimit() if self.get_metrics()["trust"] else select_lead_limit(self._cluster.scenario, self._state)

    def read_origin(self, sums):
        return None

    def has_changed_buffers(self):
        return False

    def is_awaiting_pass(self):
        return False

    def get_notice(self):
        return None

    def _read_corrections(self, sums, arrival, *, is_interim):
        state, sums = self._state, sums.value
        if not sums or any(gradient.is_interim != is_interim or not gradient.lineage for gradient in sums):
            raise Violation("P2", f"stage {state.stage} added sums of another kind, with is_interim={is_interim}")
        self._cluster.checkers.feedback.check_arrival(state, sums, arrival)
        self._on_work(0.05)
        return create_mask(gradient.batch for gradient in sums)
