"""A replica on its own, driven by scripted messages."""

from msgspec.structs import replace

from kinetic.protocol.context import Context, Spill
from kinetic.protocol.ledger import EMPTY_IDS
from kinetic.protocol.messages import Backward, Forward, Sync, Weights
from kinetic.protocol.records import TAG, Member
from kinetic.protocol.replica import Replica
from tests.simulation.model import STASH_BYTES, FakeStageModel, Registry, State
from tests.simulation.scenario import DEFAULT_PLAN

SESSION = 7
FIRST_SYNC = Sync(
    term=1,
    number=1,
    session=SESSION,
    contribution_number=0,
    base_term=0,
    base_step=-1,
    saved_step=0,
    pinned_cut=0,
    accepted_updates=EMPTY_IDS,
    accepted_feedback=EMPTY_IDS,
    saved_updates=EMPTY_IDS,
    saved_feedback=EMPTY_IDS,
    pause_reason=None,
    is_store_silent=False,
    downstream=[(0, "downstream")],
)


def run_replica(replica, context, message_type):
    """Run all pending work, and return the messages of `message_type` that it sends."""
    while replica.run_work():
        replica.check_invariants()
    sent = [message for _, message in context.outgoing if type(message) is message_type]
    context.outgoing.clear()
    return sent


def create_lone_replica(leader_address, *, step, batch_count, spill=None, **plan_changes):
    """Return a stage's only replica and its context, with the weights of `step` and `batch_count` queued batches."""
    plan, registry = replace(DEFAULT_PLAN, replica_count=1, **plan_changes), Registry()
    context = Context(plan, 1, Member("worker", "replica", "host", 0), SESSION, now=0.0, spill=spill)
    replica = Replica(context, FakeStageModel(registry, plan, 1, lambda stage, ids: None))
    replica.handle_sync(leader_address, FIRST_SYNC)
    replica.leader.handle_weights(Weights(1, step, 1, step, 0, 0, registry.encode_value(State(1))))
    for batch in range(batch_count):
        payload = registry.encode_value((0, plan.get_microbatch_ids(batch)))
        replica.inbox.handle_forward("upstream", Forward(1, batch, batch, 0, payload))
    return replica, context


def test_stale_batch_is_forwarded_again_although_a_duplicate_retries_its_feedback():
    plan, registry = replace(DEFAULT_PLAN, max_staleness_steps=2), Registry()
    context = Context(plan, 1, Member("worker", "replica", "host", 0), SESSION, now=0.0)
    replica = Replica(context, FakeStageModel(registry, plan, 1, lambda stage, ids: None))
    weights = Weights(1, 0, 1, 0, 0, 0, registry.encode_value(State(1)))
    ids = plan.get_microbatch_ids(0)
    replica.handle_sync("leader", FIRST_SYNC)
    replica.leader.handle_weights(weights)
    for session in (1, 2):
        replica.inbox.handle_forward(f"upstream{session}", Forward(session, 0, 0, 0, registry.encode_value((0, ids))))
    _, duplicate = run_replica(replica, context, Forward)

    # Other replicas use up K, so the leader refuses the update and the duplicate's feedback.
    replica.leader.handle_weights(replace(weights, sequence=2, step=2))
    gradient = registry.encode_value((ids, (State(2),)))
    replica.handle_backward(Backward(SESSION, duplicate.ticket, gradient, TAG.pack(1, 0)))
    forwards = []
    for number in range(2, 6):
        forwards += run_replica(replica, context, Forward)
        replica.handle_sync("leader", replace(FIRST_SYNC, number=number, contribution_number=100, saved_step=2))

    assert [forward.batch for forward in forwards] == [0]


def test_paused_replica_forwards_a_bounded_number_of_batches_once_its_gradients_are_overdue():
    replica, context = create_lone_replica("replica", step=2, batch_count=6, max_staleness_steps=2)
    forwarded_batches = []
    for context.now in (0, 1, 3, 6, 9):
        forwarded_batches.append([forward.batch for forward in run_replica(replica, context, Forward)])
    assert forwarded_batches == [[0], [], [1], [2], []]


def test_replica_pushes_back_when_its_disk_cannot_take_spilled_batches():
    spill = Spill(int(2.5 * STASH_BYTES), lambda data: None)
    replica, context = create_lone_replica("leader", step=0, batch_count=10, spill=spill)
    assert [forward.batch for forward in run_replica(replica, context, Forward)] == [0, 1, 2, 3]
    assert replica.create_report().pause == "buffer"
