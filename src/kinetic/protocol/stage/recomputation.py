"""Keeps `backprop` exact although each stage saves its steps independently.

A stage that has lost steps repeats them with every other stage's weights of those steps. The *common cut* is the newest
cut that all stages have pinned, so no stage can lose a step before it. Each leader therefore needs its stage's weights
of every step from that cut on. A new leader that lacks some starts from its pin of the cut, and recomputes them as the
chain replays those batches, which are complete only once the common cut has passed them. It saves nothing meanwhile,
and continues from its saved version, so no saved step is lost or replaced.

It waits for a copy of the pin for any length of time, unless the common cut passes it. Only a recovery of the store
whose risk the operator has accepted sets `CommitRecord.inexact_cut`, and so lets replays use newer weights.
"""

from collections.abc import Callable, Sequence
from functools import partial

from kinetic.interfaces import Tensors
from kinetic.protocol.context import Context
from kinetic.protocol.ledger import EMPTY_IDS, Ledger
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import Commit, CommitRecord, StageState
from kinetic.protocol.stage.loader import Loader


def find_common_cut(plan: Plan, records: Sequence[CommitRecord]) -> int | None:
    """`records` has every stage's, in order. Complete batches are not replayed, so the cut follows them."""
    if all(record.count_saved_batches() == plan.batch_count for record in records):
        return plan.batch_count
    complete = Ledger(records[0].commit.state.complete if records[0].commit else EMPTY_IDS)
    cuts = set.intersection(*({pin.state.pinned_cut for pin in record.pins} for record in records))
    return max((cut for cut in cuts if not complete or cut > complete.max()), default=None)


def select_start_pin(record: CommitRecord) -> Commit | None:
    """Return the pin of the common cut, if the stage has saved later steps that must replay exactly."""
    pin = None if record.allows_inexact_replays else record.find_pin(record.common_cut)
    return pin if pin and pin.state.pinned_cut < record.count_saved_batches() else None


class Recomputation:
    """Calls `start_from` with each version from which the leader must step: pins first, and the saved one last."""

    def __init__(
        self,
        context: Context,
        get_record: Callable[[], CommitRecord],
        saved_state: StageState,
        pin: Commit,
        start_from: Callable[[StageState, Tensors], None],
    ) -> None:
        self._context, self._get_record, self._start_from = context, get_record, start_from
        self._saved_state, self._pin = saved_state, pin
        self._saved_tensors: Tensors | None = None
        self.loader: Loader | None = None

    def start(self, saved_tensors: Tensors) -> None:
        self._saved_tensors = saved_tensors
        self._load_pin(self._pin)

    def describe_wait(self) -> str:
        if not (self.loader and self.loader.problem):
            return f"loading step {self._saved_state.step}, and recomputing the weights of earlier steps for replays"
        return (
            f"waiting for a valid copy of step {self._pin.state.step}, from which `backprop` repeats steps exactly "
            f"({self.loader.problem}); if its disks are lost, run `kinetic recover --force`"
        )

    def handle_tick(self) -> None:
        if self.loader:
            self.handle_progress(self._pin.state.step)
        if loader := self.loader:
            loader.commit = self._get_record().find_pin(self._pin.state.pinned_cut) or loader.commit  # its locations
            loader.handle_tick()

    def handle_progress(self, step: int) -> None:
        """`step` is the leader's. The batches before the common cut are no longer replayed, so it skips them."""
        if self._saved_tensors is None:
            return
        pin = select_start_pin(self._get_record())
        if not pin or step >= self._saved_state.step:
            self._finish()
        elif pin.state.step > max(step, self._pin.state.step):
            self._load_pin(pin)

    def _load_pin(self, pin: Commit) -> None:
        self._pin = pin
        reports = self._get_record().replicas
        self.loader = Loader(self._context, pin, reports, partial(self._handle_pin, pin), is_pin=True)
        self.loader.handle_tick()

    def _handle_pin(self, pin: Commit, tensors: Tensors) -> None:
        if self.loader and pin is self._pin:
            self.loader = None
            self._start_from(pin.state, tensors)

    def _finish(self) -> None:
        tensors, self._saved_tensors, self.loader = self._saved_tensors, None, None
        if tensors is not None:
            self._start_from(self._saved_state, tensors)
