"""Each check of the audit catches a planted violation, and missing records are never a silent pass."""

import copy

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from kinetic.errors import DataError
from kinetic.job.record import EarlierLimit
from kinetic.monitor.audit import auditor
from kinetic.monitor.audit.report import UnverifiedRange
from kinetic.monitor.outputs.terminal import describe_audit
from kinetic.protocol.ledger import encode_ids
from kinetic.protocol.records import TAG, CommitId
from kinetic.protocol.version_format import decode_block, decode_stored_block, encode_block
from tests.monitor_support import BUFFER_BYTES, History, encode_segment


@pytest.fixture
def history():
    return History()


def assert_violation(history, promise, stage, expected_text):
    report = history.run_audit()
    messages = [item.message for item in report.violations if (item.promise, item.stage) == (promise, stage)]
    assert any(expected_text in message for message in messages), report.violations
    assert not report.is_verified
    assert f"{promise} VIOLATED" in describe_audit(report)


def test_correct_history_is_verified_and_counted_in_microbatches(history):
    report = history.run_audit()
    assert report.violations == []
    assert report.is_verified and report.is_complete
    assert [stage.applied_microbatches for stage in report.stages] == [119, 119, 119]
    assert [stage.fed_back_microbatches for stage in report.stages] == [119, 119, 0]
    assert [stage.peak_staleness_steps for stage in report.stages] == [3, 3, 0]


def test_unacknowledged_blocks_are_ignored(history):
    rolled_back = copy.deepcopy(history.blocks[1][4])
    rolled_back.id = CommitId(1, 5)
    newer_than_commit_record = copy.deepcopy(history.blocks[1][2])
    newer_than_commit_record.id, newer_than_commit_record.parent = CommitId(2, 5), CommitId(2, 4)
    history.blocks[1] += [rolled_back, newer_than_commit_record]
    assert history.run_audit().is_verified


def test_damaged_copy_is_skipped(history):
    data = bytearray(encode_block(history.blocks[0][2]))
    data[len(data) // 2] ^= 0xFF
    history.extra_segments = [encode_segment([bytes(data)])]
    report = history.run_audit()
    assert report.is_verified and report.damaged_block_count == 1


def test_copies_with_the_same_damage_leave_a_range_unverified(history):
    data = encode_block(history.blocks[0].pop(2))
    history.extra_segments = [encode_segment([data[:-1] + bytes([data[-1] ^ 1])])] * 2
    report = history.run_audit()
    assert report.violations == [] and report.damaged_block_count == 1
    assert report.unverified_ranges == [UnverifiedRange(0, 0, 2)]  # Only the damaged block names step 1 as a parent.


def test_block_with_the_largest_commit_ids_is_indexed(history):
    block = history.blocks[2][-1]
    block.id, parent_id = CommitId(2**32 - 1, 2**63), CommitId(2**32 - 1, 2**63 - 1)
    history.blocks[2] += [replace(block, id=parent_id)]
    block.parent = parent_id
    history.commit_records[2] = replace(history.commit_records[2], commit=replace(history.commits[2][-1], id=block.id))
    assert history.run_audit().is_verified


def test_copies_that_differ(history):
    history.extra_segments = [encode_segment([encode_block(history.blocks[0][2])])]
    history.get_record(0, 2).buffer_bytes += 1
    assert_violation(history, "P1", 0, "copies of commit 1-3 differ")


@pytest.mark.parametrize(("batch", "expected_ids"), [(0, "0 to 9"), (8, "80 to 89")], ids=["earlier", "same-step"])
def test_batch_applied_twice(history, batch, expected_ids):
    history.get_record(2, 5).applied.append(batch)
    assert_violation(history, "P1", 2, f"microbatch {expected_ids}: applied twice")


def test_skipped_step(history):
    history.get_record(1, 3).step += 1
    assert_violation(history, "P1", 1, "step 4 and sequence 3; expected (3, 3)")


def test_ledger_holds_a_batch_that_no_record_applied(history):
    history.get_record(1, 2).applied.pop()
    assert_violation(history, "P1", 1, "microbatch 30 to 39: in the ledger of step 2, but applied by no record")


def test_commit_record_has_lost_an_update(history):
    history.change_commit_record_state(2, applied=encode_ids(BitMap(range(11))))
    assert_violation(history, "P1", 2, "microbatch 110 to 118: applied earlier, but missing")


def test_commit_record_is_ahead_of_its_records(history):
    history.change_commit_record_state(2, step=7)
    assert_violation(history, "P1", 2, "but the records before it end at (2, 6, 6)")


def test_commit_record_with_too_few_copies(history):
    history.commit_records[1] = replace(
        history.commit_records[1], commit=replace(history.commits[1][-1], locations=("first", "first"))
    )
    assert_violation(history, "P1", 1, "durable_copies=2")


def test_stage_without_a_commit_record(history):
    del history.commit_records[2]
    assert_violation(history, "P1", 2, "no saved version")


def test_batch_outside_the_job(history):
    history.plan = replace(history.plan, microbatch_count=110)
    assert_violation(history, "P1", 0, "batch 11 is applied; the job has 11")


def test_dropped_batch(history):
    history.get_record(2, 6).applied.pop()
    history.blocks[2].pop()
    history.commit_records[2] = replace(history.commit_records[2], commit=history.commits[2][6])
    history.change_commit_record_state(2, applied=encode_ids(BitMap(range(11))))
    assert_violation(history, "P1", 2, "microbatch 110 to 118: complete, but never applied")
    assert_violation(history, "P4", 2, "microbatch 110 to 118: dropped")


def test_batch_fed_back_twice(history):
    record = history.get_record(0, 5)
    record.fed_back.append(1)
    record.tags.append(record.tags[0])
    assert_violation(history, "P2", 0, "microbatch 10 to 19: fed back twice")


def test_batch_never_fed_back(history):
    history.commit_records[1] = replace(history.commit_records[1], commit=history.commits[1][6])
    assert_violation(history, "P2", 1, "complete, but never fed back")


def add_interim(history, index, batch, *, saved_until):
    """Record an interim gradient in a block of stage 0, and keep it in the ledger before block `saved_until`."""
    history.get_record(0, index).interim.append(batch)
    for block in history.blocks[0][index + 1 : saved_until + 1]:
        block.before = replace(block.before, interim=encode_ids(BitMap([batch])))


def test_interim_gradients_stay_in_their_ledger_until_the_true_one(history):
    add_interim(history, 4, 8, saved_until=6)
    history.get_record(0, 3).interim.append(2)  # with its true gradient in one record
    report = history.run_audit()
    assert report.is_verified and report.stages[0].interim_microbatches == 20


def test_interim_gradient_counted_twice(history):
    add_interim(history, 4, 8, saved_until=6)
    history.get_record(0, 5).interim.append(8)
    assert_violation(history, "P2", 0, "microbatch 80 to 89: given an interim gradient twice")


def test_interim_gradient_after_the_true_one(history):
    history.get_record(0, 4).interim.append(2)
    assert_violation(history, "P2", 0, "microbatch 20 to 29: given an interim gradient after the true one")


def test_interim_gradient_lost_from_its_ledger(history):
    add_interim(history, 4, 8, saved_until=5)
    assert_violation(history, "P2", 0, "given an interim gradient earlier, but missing from the ledger of step 5")


def test_interim_ledger_holds_a_batch_without_a_record(history):
    add_interim(history, 4, 8, saved_until=6)
    history.get_record(0, 4).interim.clear()
    assert_violation(history, "P2", 0, "in the ledger of step 4, but given an interim gradient by no record")


def test_true_gradient_in_a_missing_range_ends_an_interim_one(history):
    add_interim(history, 4, 8, saved_until=6)
    del history.blocks[0][6]
    assert history.run_audit().violations == []


@pytest.mark.parametrize("steps", [(5, 6, 4), (0, 2000, 7), (2**32 - 1, 0, 2**31), (3,)])
@pytest.mark.parametrize("second_term", [1, 2**32 - 1])
def test_packed_tags_are_decoded_exactly(history, steps, second_term):
    block = history.blocks[0][3]
    block.records[0].tags = [b"".join(TAG.pack(term, step) for step in steps) for term in (1, second_term)]
    assert decode_stored_block(encode_block(block)).packed_tags
    assert decode_block(encode_block(block)) == block


def test_replay_in_several_processes_gives_the_same_report(history, monkeypatch):
    history.get_record(0, 6).tags[0] = TAG.pack(2, 4) * 2 + TAG.pack(1, 4)
    history.get_record(2, 5).applied.append(0)
    expected = history.run_audit()
    monkeypatch.setattr(auditor, "_PROCESS_BYTES_MIN", 2000)
    assert history.run_audit() == expected and expected.violation_count == 2


def test_gradient_without_tags(history):
    history.get_record(0, 3).tags.pop()
    assert_violation(history, "P2", 0, "1 tag lists for 2 batches")


def test_gradient_without_the_tag_of_one_stage(history):
    history.get_record(0, 3).tags[1] = TAG.pack(1, 1) * 2
    assert_violation(history, "P2", 0, "microbatch 30 to 39 has 2 tags, not 3")


@pytest.mark.parametrize(("term", "step"), [(1, 4), (2, 0), (2, 7), (2, 2**32 - 1)])
def test_tag_names_a_version_that_was_never_saved(history, term, step):
    history.get_record(0, 6).tags[0] = TAG.pack(2, 4) * 2 + TAG.pack(term, step)
    assert_violation(history, "P2", 0, f"names term {term}, step {step} of stage 2")


@pytest.mark.parametrize(("term", "step"), [(1, 4), (2, 7), (1, 5), (2, 8), (2, 0), (2, 3), (3, 7), (0, 0)])
@pytest.mark.parametrize("is_finished", [False, True])
def test_tag_may_name_only_the_unsaved_steps_that_follow_its_terms_saved_ones(history, term, step, is_finished):
    history.plan = replace(history.plan, microbatch_count=history.plan.microbatch_count * (1 if is_finished else 2))
    for block in history.blocks[0]:
        block.max_unsaved_steps = 1
    history.get_record(0, 6).tags[0] = TAG.pack(2, 4) * 2 + TAG.pack(term, step)
    if (term, step) == (1, 4) or ((term, step) == (2, 7) and not is_finished):
        assert history.run_audit().is_verified
    else:
        assert_violation(history, "P2", 0, f"names term {term}, step {step} of stage 2")


@pytest.mark.parametrize(
    ("term", "step", "is_valid"),
    [(2, 3, True), (2, 4, True), (9, 3, True), (2, 2, False), (2, 5, False), (10, 3, False), (10, 5, False)],
)
def test_tag_of_a_term_before_a_recovery_names_only_steps_near_the_adopted_version(history, term, step, is_valid):
    """The recovery of epoch 10 adopts step 3 of the last stage, whose parent has step 2."""
    blocks, terms = history.blocks[2], {1: 1, 2: 11}
    for block in blocks[4:]:
        block.id, block.parent = CommitId(11, block.id.number), CommitId(11, block.id.number - 1)
        block.before = replace(block.before, weights_term=terms[block.before.weights_term])
    blocks.append(replace(blocks[4], id=CommitId(10, 0), parent=blocks[3].id, records=[]))
    blocks[4].parent = blocks[-1].id
    commit = history.commit_records[2].commit
    commit = replace(commit, id=blocks[7].id, state=replace(commit.state, weights_term=11))
    history.commit_records[2] = replace(history.commit_records[2], term=11, commit=commit)
    for stage in range(2):
        for index in (6, 7):
            history.get_record(stage, index).tags[:] = [
                TAG.pack(2, index - 2) * (2 - stage) + TAG.pack(11, index - 2)
            ] * 2
    for block in history.blocks[0]:
        block.max_unsaved_steps = 1
    history.get_record(0, 6).tags[0] = TAG.pack(2, 4) * 2 + TAG.pack(term, step)
    if is_valid:
        assert history.run_audit().is_verified
    else:
        assert_violation(history, "P2", 0, f"names term {term}, step {step} of stage 2")


def test_tag_names_rolled_back_weights_of_its_own_stage(history):
    for block in history.blocks[0]:
        block.max_unsaved_steps = 1
    history.get_record(0, 6).tags[0] = TAG.pack(1, 4) + TAG.pack(2, 4) * 2
    assert_violation(history, "P2", 0, "names term 1, step 4 of stage 0")


def test_tag_names_a_later_step_of_its_own_stage(history):
    history.get_record(1, 3).tags[0] = TAG.pack(2, 5) * 2
    assert_violation(history, "P2", 1, "step 3 has feedback from the later step 5")


def test_step_beyond_the_staleness_limit(history):
    history.get_record(0, 5).used_feedback_step = 0
    assert_violation(history, "P3", 0, "step 5 used a predictor that was 5 steps stale; max_staleness_steps=4")


def test_staleness_limit_is_that_of_the_job_in_the_term_of_each_block(history):
    history.get_record(0, 5).used_feedback_step = 0
    history.blocks[0][5].max_staleness_steps = 5
    assert_violation(history, "P3", 0, "step 5 used a predictor that was 5 steps stale; max_staleness_steps=4")
    term = history.blocks[0][5].id.term
    assert history.run_audit(earlier_limits=[EarlierLimit(5, (term,) * 3)]).is_verified
    assert not history.run_audit(earlier_limits=[EarlierLimit(5, (term - 1,) * 3)]).is_verified


def test_step_claims_feedback_that_arrived_only_with_it(history):
    history.get_record(1, 5).used_feedback_step = 3
    assert_violation(history, "P3", 1, "used_feedback_step=3, which the predictor has not had")


def test_saved_feedback_step_differs_from_the_tags(history):
    history.change_commit_record_state(1, feedback_step=6)
    assert_violation(history, "P3", 1, "feedback_step=6, but the tags give 5")


def test_only_a_single_batch_may_exceed_the_buffer_limit(history):
    history.blocks[1][2].buffer_bytes = 100
    assert history.run_audit().is_verified
    history.get_record(1, 3).buffer_bytes = BUFFER_BYTES + 1
    assert_violation(history, "P4", 1, f"held {BUFFER_BYTES + 1} bytes at step 3")


def test_buffer_of_format_2_may_exceed_its_limit_by_a_batch_and_its_weights(history):
    history.format_version = 2
    history.get_record(1, 2).buffer_bytes = BUFFER_BYTES + 1500
    assert history.run_audit().is_verified
    history.get_record(1, 2).buffer_bytes = BUFFER_BYTES + 2501
    assert_violation(history, "P4", 1, f"held {BUFFER_BYTES + 2501} bytes at step 2")


def test_only_earlier_releases_may_hold_the_rest_of_a_backprop_step(history):
    history.plan = replace(history.plan, rule="backprop")
    history.get_record(1, 2).buffer_bytes = BUFFER_BYTES + 4500
    history.format_version = 2
    assert_violation(history, "P4", 1, "plus 2500")
    history.format_version = 1
    assert history.run_audit().is_verified


def test_only_earlier_releases_may_hold_a_step_of_batches_that_were_fed_back_before_their_update(history):
    record = history.get_record(1, 6)
    record.fed_back, record.tags = [*record.fed_back, 10], [*record.tags, record.tags[0]]
    record.buffer_bytes = BUFFER_BYTES + 3 * 2500
    history.format_version = 2
    assert_violation(history, "P4", 1, "plus 2500")
    history.format_version = 1
    assert not [finding for finding in history.run_audit().violations if finding.promise == "P4"]
    record.buffer_bytes += 1
    assert_violation(history, "P4", 1, f"held {record.buffer_bytes} bytes at step 6")


def test_buffer_excess_is_unverified_without_the_data(history):
    def get_footprints():
        raise DataError("the data set is missing")

    assert history.run_audit(get_footprints).is_verified
    history.get_record(1, 2).buffer_bytes = BUFFER_BYTES + 1
    report = history.run_audit(get_footprints)
    assert not report.is_verified and not report.violations
    assert "P4 partial" in describe_audit(report)


def test_checkpoint_with_stages_on_different_ids(history):
    history.checkpoints["checkpoints/1"][1] = history.commits[1][4]
    assert_violation(history, "P5", 1, "has not applied exactly the ids below its cut: microbatch 60 to 69")


def test_checkpoint_without_a_stage(history):
    history.checkpoints["checkpoints/1"].pop()
    assert_violation(history, "P5", None, "names 2 of 3 stages")


def test_checkpoint_names_an_unacknowledged_commit(history):
    history.checkpoints["checkpoints/1"][2] = replace(history.commits[2][3], id=CommitId(1, 5))
    assert_violation(history, "P5", 2, "commit 1-5, which was never acknowledged")


def test_checkpoint_state_differs_from_the_chain(history):
    history.checkpoints["checkpoints/1"][2] = replace(history.commits[2][3], id=CommitId(1, 3))
    assert_violation(history, "P5", 2, "differs from the saved state of step 2")


def test_pin_beyond_its_cut(history):
    history.commit_records[0] = replace(history.commit_records[0], pins=(history.commits[0][4],))
    assert_violation(history, "P5", 0, "the pin of step 4 has not applied exactly")


@pytest.mark.parametrize(
    ("missing", "after_step", "last_step"),
    [(slice(0, 3), 0, 2), (slice(2, 3), 1, 2), (slice(5, 7), 4, 6), (slice(6, 8), 4, 6), (slice(0, 8), 0, 6)],
    ids=["oldest", "middle", "two-in-the-middle", "newest", "all"],
)
def test_missing_records_are_reported_as_a_range(history, missing, after_step, last_step):
    del history.blocks[1][missing]
    report = history.run_audit()
    assert report.violations == [] and not report.is_verified
    (steps,) = report.unverified_ranges
    # The block before a missing one counts only if another block names it as a parent.
    assert steps in (UnverifiedRange(1, after_step, last_step), UnverifiedRange(1, after_step - 1, last_step))
    assert f"to step {last_step}" in describe_audit(report)


def test_checkpoint_in_a_missing_range_is_unverified(history):
    del history.blocks[1][:5]
    report = history.run_audit()
    assert report.violations == []
    assert [(finding.promise, finding.stage) for finding in report.unverified_checks] == [("P5", 1)]


def test_violation_before_a_missing_range_is_found(history):
    history.get_record(1, 2).applied.append(0)
    del history.blocks[1][5]
    assert_violation(history, "P1", 1, "applied twice")


def test_terms_that_a_restored_store_had_lost_keep_their_own_staleness_limit(history):
    history.get_record(0, 5).used_feedback_step = 0
    history.blocks[0][5].max_staleness_steps = 5
    history.commit_records[0] = replace(history.commit_records[0], restored_term=history.commit_records[0].term)
    assert history.run_audit().is_verified


def test_restored_job_in_which_a_stage_has_not_started(history):
    history.checkpoints = {}
    state = replace(history.commits[0][3].state, complete=encode_ids(BitMap(range(4))), pinned_cut=0)
    history.blocks = {0: [replace(history.blocks[0][0], before=state)]}
    commit = replace(history.commits[0][0], state=state)
    history.commit_records = {0: replace(history.commit_records[0], commit=commit, pins=())}
    assert history.run_audit().violations == []
    history.blocks = {}
    report = history.run_audit(is_restored=True)
    assert report.violations == [] and not report.is_verified
    assert history.run_audit().violations


def test_leader_that_labels_its_own_steps_with_an_earlier_term(history):
    """Only the first commit of a term can hold steps that the previous leader has made."""
    for block in history.blocks[0][4:]:
        block.transferred_term, block.before = 1, replace(block.before, weights_term=1)
        block.records[0].tags = [
            TAG.pack(1, TAG.unpack_from(tags)[1]) + tags[TAG.size :] for tags in block.records[0].tags
        ]
    history.change_commit_record_state(0, weights_term=1)
    assert_violation(history, "P1", 0, "term")
