"""The protocol state from which a restored run starts."""

from collections.abc import Sequence

from msgspec.structs import replace

from kinetic.protocol.ledger import decode_ids, encode_ids
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import NO_COMMIT_ID, StageState


def create_restored_states(plan: Plan, pinned: Sequence[StageState]) -> list[StageState]:
    """A later stage can pin a cut before the first stage does, and then lacks feedback that is complete there."""
    complete = decode_ids(pinned[0].complete)
    for stage, state in enumerate(pinned):
        if plan.has_predictor(stage):
            complete &= decode_ids(state.fed_back)
    states = [replace(pinned[0], complete=encode_ids(complete)), *pinned[1:]]
    return [
        replace(state, pinned_cut=0, checkpoint_request=0, requested_cut=0, upstream_id=NO_COMMIT_ID)
        for state in states
    ]
