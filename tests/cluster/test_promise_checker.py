"""The promise checker accepts the record of a real run, and rejects it after each kind of falsification."""

import copy

from msgspec.structs import replace
from pyroaring import BitMap

from kinetic.protocol.ledger import decode_ids, encode_ids
from kinetic.protocol.records import TAG, CommitId
from kinetic.protocol.version_format import decode_block, encode_block
from tests.cluster.support import THROTTLED
from tests.promises import events
from tests.promises.check import Checker, Limits
from tests.promises.samplers import inspect_checkpoint


def select_events(record, event_type):
    return [event for event in record if isinstance(event, event_type)]


def list_changes(record):
    """Return the changes of the first stage's commit record that have a commit."""
    changes = (change for poll in select_events(record, events.Poll) for change in poll.changes)
    return [change for change in changes if change.stage == 0 and change.commit]


def edit_step_records(record, edit_record):
    for event in select_events(record, events.Blocks):
        blocks = list(map(decode_block, event.blocks))
        for block in blocks:
            for step_record in block.records:
                edit_record(step_record)
        event.blocks = list(map(encode_block, blocks))


def lose_saved_batch(record):
    change = list_changes(record)[-1]
    applied = encode_ids(decode_ids(change.commit.state.applied) - BitMap([0]))
    change.commit = replace(change.commit, state=replace(change.commit.state, applied=applied))


def show_abandoned_commit(record):
    change = list_changes(record)[0]
    change.commit = replace(change.commit, id=CommitId(0, 1))


def remove_copy_of_commit(record):
    change = list_changes(record)[-1]
    change.commit, change.epoch = replace(change.commit, locations=change.commit.locations[:2]), change.term + 1


def remove_copy_of_pin(record):
    change = list_changes(record)[-1]
    change.pins = (replace(change.commit, locations=change.commit.locations[:2]),)


def add_recovered_pin(*copy_counts):
    """Repeat the last change once for each of `copy_counts`, in a later epoch and with a pin of that many copies."""

    def falsify_record(record):
        change, poll = list_changes(record)[-1], select_events(record, events.Poll)[-1]
        pins = [replace(change.commit, locations=change.commit.locations[:count]) for count in copy_counts]
        poll.changes = [*poll.changes, *(replace(change, pins=(pin,), epoch=change.term + 1) for pin in pins)]

    return falsify_record


def set_field(event_type, name, value):
    return lambda record: setattr(select_events(record, event_type)[-1], name, value)


def edit_field(name, function):
    return lambda record: edit_step_records(record, lambda item: setattr(item, name, function(getattr(item, name))))


FALSIFICATIONS = [
    (lose_saved_batch, "P1", "were lost"),
    (show_abandoned_commit, "P1", "not an ancestor"),
    (remove_copy_of_commit, "P1", "with the copies"),
    (remove_copy_of_pin, "P1", "with the copies"),
    (add_recovered_pin(2), "P1", "still has only the copies"),
    (add_recovered_pin(2, 1), "P1", "with the copies"),
    (set_field(events.End, "readable_stages", [0, 1]), "P1", "no valid copy"),
    (edit_field("applied", lambda batches: batches * 2), "P1", "recorded twice"),
    (edit_field("fed_back", lambda batches: batches and [0] * len(batches)), "P2", "recorded twice"),
    (edit_field("tags", lambda tags: [tag[: -TAG.size] + TAG.pack(99, 1) for tag in tags]), "P2", "never had"),
    (edit_field("interim", lambda _: [0]), "P2", "after its true one"),
    (edit_field("used_feedback_step", lambda step: step - 100), "P3", "steps stale"),
    (edit_field("used_feedback_step", lambda step: step + 100), "P3", "unrecorded"),
    (edit_field("buffer_bytes", lambda _: 2**40), "P4", "a buffer held"),
    (set_field(events.CheckpointSample, "microbatch_count", 10**6), "P5", "exactly the ids"),
    (set_field(events.CheckpointSample, "reloaded_digests", [""] * 3), "P5", "other tensors"),
    (set_field(events.CheckpointSample, "reloaded_metrics", {}), "P5", "on reload"),
]


def test_checker_detects_each_falsification(create_job):
    job = create_job({"cluster.replicas": 1, **THROTTLED})
    job.start_training()
    with job.check_promises():
        job.wait_for_progress()
        checkpoint = inspect_checkpoint(job.run, job.export_checkpoint("checkpoint"), 0)
    record = [*events.read_events(job.directory / "observer"), checkpoint]
    assert not list(Checker(record, Limits()).find_violations())
    for falsify_record, expected_promise, expected_text in FALSIFICATIONS:
        falsified = copy.deepcopy(record)
        falsify_record(falsified)
        violations = Checker(falsified, Limits()).find_violations()
        assert any(promise == expected_promise and expected_text in text for promise, text in violations), expected_text
