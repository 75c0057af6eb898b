"""Selects the pinned versions that a commit record keeps.

The first stage keeps the cuts of the newest requests and of a sample, those that the last stage has not reached, and
under `backprop` the common cut and the newest. Every other stage keeps what the first one does, so an old view of its
commit record only retains more. If a disk is low on space, every stage releases the advance cuts that no request has
selected. That takes no commit, since a commit may need their space.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from kinetic.protocol.ledger import Ledger
from kinetic.protocol.lineage import add_holders
from kinetic.protocol.records import Commit, CommitRecord, StageState

PIN_COUNT = 2  # the newest requests whose cuts stay pinned


def add_commit(stage: int, record: CommitRecord, commit: Commit, first_record: CommitRecord | None) -> CommitRecord:
    """Return `record` with `commit` and its pins. `first_record` is the first stage's, if it is known."""
    state, previous = commit.state, record.commit.state if record.commit else None
    is_pin = state.pinned_cut > previous.pinned_cut if previous else state.pinned_cut == record.common_cut
    pins = (*record.pins, commit) if is_pin else record.pins
    cuts = [pin.state.pinned_cut for pin in pins]
    if stage == 0:
        requested_cuts = record.list_requested_cuts()
        if state.checkpoint_request > (previous.checkpoint_request if previous else 0):
            requested_cuts = (*requested_cuts, (state.checkpoint_request, state.requested_cut))[-PIN_COUNT:]
        record, fed_back = replace(record, requested_cuts=requested_cuts), Ledger(state.fed_back)
        needed_cuts = {cut for _, cut in requested_cuts} | {cut for cut in cuts if fed_back and cut > fed_back.max()}
        needed_cuts |= {record.sample.cut} if record.sample else set()
    elif first_record and first_record.commit:
        needed_cuts = {pin.state.pinned_cut for pin in first_record.pins}
        needed_cuts |= {cut for cut in cuts if cut > first_record.commit.state.pinned_cut}
    else:
        needed_cuts = set(cuts)
    if record.common_cut is not None:
        needed_cuts |= {record.common_cut, *cuts[-1:]}
    return replace(record, commit=commit, pins=_select_pins(pins, needed_cuts), holders=add_holders(record, commit))


def release_unrequested_pins(
    record: CommitRecord, first_record: CommitRecord, newest_request: int, unsaved_requested_cut: int, polled_cut: int
) -> CommitRecord:
    """Return `record` with only the pins that serve a request, or may serve `newest_request` once stage 0 has saved.

    `unsaved_requested_cut` is that of a commit in flight, which `first_record` does not list yet. `polled_cut` is this
    stage's newest from before it read `first_record` and `newest_request`. A later pin may serve a later request.
    """
    first_state = first_record.commit.state if first_record.commit else StageState()
    cuts = {unsaved_requested_cut, *(cut for _, cut in first_record.list_requested_cuts())}
    cuts |= {first_record.sample.cut} if first_record.sample else set()
    cuts |= {pin.state.pinned_cut for pin in record.pins if pin.state.pinned_cut > polled_cut}
    if newest_request > first_state.checkpoint_request:
        cuts |= {pin.state.pinned_cut for pin in record.pins[-1:] if pin.state.pinned_cut > first_state.pinned_cut}
    return replace(record, pins=tuple(pin for pin in record.pins if pin.state.pinned_cut in cuts))


def _select_pins(pins: Sequence[Commit], needed_cuts: set[int]) -> tuple[Commit, ...]:
    """Return the pins of `needed_cuts`, and the newest others up to a total of `PIN_COUNT`."""
    others = [pin.id for pin in pins if pin.state.pinned_cut not in needed_cuts]
    removed_ids = others[: max(0, len(pins) - PIN_COUNT)]
    return tuple(pin for pin in pins if pin.id not in removed_ids)
