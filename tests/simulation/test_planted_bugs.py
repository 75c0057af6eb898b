"""Each test plants one bug by monkeypatching, and requires that the right checker reports it."""

import copy
import re
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from kinetic.protocol import restore
from kinetic.protocol.host import CopyResult
from kinetic.protocol.invariants import InvariantError
from kinetic.protocol.ledger import Ledger, encode_ids
from kinetic.protocol.messages import Contribution, Forward, Kind, Refusal
from kinetic.protocol.node import Node
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import TAG
from kinetic.protocol.replica.buffer import Buffer
from kinetic.protocol.replica.contributor import Contributor
from kinetic.protocol.replica.outbox import Outbox
from kinetic.protocol.replica.replica import Replica
from kinetic.protocol.stage.allocator import Allocator
from kinetic.protocol.stage.commit_record_writer import CommitRecordWriter
from kinetic.protocol.stage.election import Election
from kinetic.protocol.stage.leader import Leader
from kinetic.protocol.stage.router import Router
from kinetic.protocol.stage.stepper import Stepper
from kinetic.protocol.subscription import Subscription, count_bytes
from tests.simulation import environment
from tests.simulation.checkers import FeedbackChecker
from tests.simulation.faults import Faults
from tests.simulation.model import Violation
from tests.simulation.runs import (
    finish_job,
    run_with_broken_replica,
    run_with_cutoff,
    run_with_faults,
    run_with_slow_stage,
    run_without_failures,
    start_training,
)
from tests.simulation.scenario import Scenario, create_cluster
from tests.simulation.test_export import export_across_a_replay
from tests.simulation.test_scripted import (
    kill_first_leader_after_its_pin,
    restart_the_first_stage_at_its_limit,
    restore_pins_that_were_made_in_reverse_order,
    restore_without_a_first_commit,
    run_slow_handover,
)
from tests.simulation.test_stalls import partition_a_leader_partially
from tests.simulation.test_window import fill_buffers_after_failed_spills, run_outage_after_a_slowdown, run_uneven_chain
from tests.simulation.transfers import FileService

SEED_COUNT = 100


def wrap_method(monkeypatch, owner, name, wrapper):
    """Replace a method with `wrapper(original, self, ...)`."""
    original = getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *arguments, **options: wrapper(original, *arguments, **options))


def remove_batches(ledger, batches):
    return Ledger(encode_ids(ledger.expand_ids() - BitMap(batches)))


def skip_ledger_check(monkeypatch, kind):
    """The replicas do not consult their view of the ledger, and the leader does not refuse."""

    def accept(original, stepper, contribution, on_added):
        if contribution.kind == kind:
            stepper.accepted[kind] = remove_batches(stepper.accepted[kind], contribution.batches)
        return original(stepper, contribution, on_added)

    def claim_batch(original, contributor, claimed_kind, attempt):
        if claimed_kind == kind:
            contributor._accepted[kind] = remove_batches(contributor._accepted[kind], [attempt.batch])
        return original(contributor, claimed_kind, attempt)

    wrap_method(monkeypatch, Stepper, "accept_contribution", accept)
    wrap_method(monkeypatch, Contributor, "claim_batch", claim_batch)


def skip_update_ledger_check(monkeypatch):
    skip_ledger_check(monkeypatch, Kind.UPDATE)


def skip_feedback_ledger_check(monkeypatch):
    skip_ledger_check(monkeypatch, Kind.FEEDBACK)


def skip_interim_ledger_check(monkeypatch):
    skip_ledger_check(monkeypatch, Kind.INTERIM)


def acknowledge_before_fsync(monkeypatch):
    def start_write(original, files, request, on_result, data):
        disk = files._process.disk
        original(files, request, lambda _: None, data)
        on_result(CopyResult(disk.worker_id, disk.host))

    wrap_method(monkeypatch, FileService, "start_write", start_write)


def ignore_fencing(monkeypatch):
    def handle_read(original, writer, *arguments):
        original(writer, *arguments)
        writer.is_fenced = False

    wrap_method(monkeypatch, CommitRecordWriter, "_handle_read", handle_read)


def reinitialize_after_failover(monkeypatch):
    def initialize(original, leader, context, commit_record, *arguments, **options):
        original(leader, context, replace(commit_record, commit=None), *arguments, **options)
        leader._writer.confirmed = leader._writer.proposed = commit_record

    wrap_method(monkeypatch, Leader, "__init__", initialize)


def delete_the_confirmed_file(monkeypatch):
    monkeypatch.setattr(environment, "select_obsolete_files", lambda files, confirmed, _: {confirmed} & set(files))


def delete_pinned_files(monkeypatch):
    monkeypatch.setattr(environment, "select_obsolete_files", lambda files, _, pins: set(pins[:-1]) & set(files))


def complete_before_the_ledgers_are_saved(monkeypatch):
    def finish_attempt(original, replica, attempt):
        replica._saved_updates |= BitMap([attempt.batch])
        replica._saved_feedback |= BitMap([attempt.batch])
        original(replica, attempt)

    wrap_method(monkeypatch, Replica, "_finish_attempt", finish_attempt)


def keep_attempts_of_rolled_back_weights(monkeypatch):
    def handle_sync(original, replica, message, leader_address):
        replica.term = message.term
        original(replica, message, leader_address)

    wrap_method(monkeypatch, Replica, "handle_sync", handle_sync)


def ignore_the_unsaved_step_limit(monkeypatch):
    monkeypatch.setattr(Leader, "_is_paused", lambda leader, stepper: False)


def record_the_tags_of_another_batch(monkeypatch):
    def count_arrival(original, stepper, message, batches):
        return original(stepper, replace(message, tags=message.tags[::-1]), batches)

    wrap_method(monkeypatch, Stepper, "_count_arrival", count_arrival)


def hide_interim_estimates(monkeypatch):
    def count_arrival(original, *arguments):
        return replace(original(*arguments), interim_count=0)

    wrap_method(monkeypatch, Stepper, "_count_arrival", count_arrival)


def tag_with_the_current_step(monkeypatch):
    def handle_gradient(original, replica, attempt, message):
        original(replica, attempt, message)
        if message.tags and (version := replica._contributor.version):
            attempt.tags = TAG.pack(attempt.weights_term, version.message.step) + message.tags

    wrap_method(monkeypatch, Replica, "_handle_gradient", handle_gradient)


def count_interim_sums_as_feedback(monkeypatch):
    def accept(original, stepper, contribution, on_added):
        if contribution.kind == Kind.INTERIM:
            contribution.kind, contribution.tags = Kind.FEEDBACK, [b""] * len(contribution.batches)
        return original(stepper, contribution, on_added)

    wrap_method(monkeypatch, Stepper, "accept_contribution", accept)


def age_replays_by_their_weights(monkeypatch):
    def accept(original, stepper, contribution, on_added):
        open_step, stepper._open_step = stepper._open_step, stepper._open_step * (contribution.kind == Kind.UPDATE)
        is_accepted = original(stepper, contribution, on_added)
        stepper._open_step = open_step
        return is_accepted

    wrap_method(monkeypatch, Stepper, "accept_contribution", accept)


def restore_the_completions_of_the_first_stage(monkeypatch):
    def create_states(plan, pinned):
        return [replace(state, pinned_cut=0, checkpoint_request=0) for state in pinned]

    monkeypatch.setattr(restore, "create_restored_states", create_states)


def exceed_the_staleness_limit_by_one(monkeypatch):
    def is_stale(stepper):
        return stepper._has_predictor and stepper.step - stepper.feedback_step > stepper._plan.max_staleness_steps

    monkeypatch.setattr(Stepper, "is_stale", property(is_stale))


def age_feedback_by_its_tag_alone(monkeypatch):
    monkeypatch.setattr(Stepper, "staleness_steps", property(lambda stepper: stepper.step - stepper.feedback_step))


def accept_old_sums(monkeypatch):
    def accept(original, stepper, contribution, on_added):
        if contribution.kind == Kind.UPDATE:
            contribution.steps = [stepper.step]
        return original(stepper, contribution, on_added)

    wrap_method(monkeypatch, Stepper, "accept_contribution", accept)


def hide_the_pause_reason(monkeypatch):
    monkeypatch.setattr(Replica, "_get_pause", lambda replica, version: None)


def ignore_the_buffer_limit(monkeypatch):
    monkeypatch.setattr(Buffer, "has_space", lambda *_: True)
    monkeypatch.setattr(Buffer, "is_overfull", False)


def admit_the_batch_that_crosses_the_limit(monkeypatch):
    monkeypatch.setattr(Buffer, "has_space", lambda buffer, *_: buffer.byte_count < buffer._limit_bytes)
    monkeypatch.setattr(Buffer, "is_overfull", False)


def keep_old_versions(monkeypatch):
    versions = []

    def add_attempt(original, buffer, attempt, version):
        versions.append(version)
        original(buffer, attempt, version)

    wrap_method(monkeypatch, Buffer, "add_attempt", add_attempt)


def wait_for_a_silent_downstream_stage(monkeypatch):
    def start_work(original, replica):
        if replica._get_silence_seconds() < 0.5:
            original(replica)

    wrap_method(monkeypatch, Replica, "start_work", start_work)


def pace_by_the_downstream_stage(monkeypatch):
    def has_space(original, buffer, *arguments):
        return original(buffer, *arguments) and len(buffer.attempts) < 20

    wrap_method(monkeypatch, Buffer, "has_space", has_space)


def set_window(monkeypatch, should_open):
    def update_lag(original, outbox):
        was_open = outbox._is_window_open and outbox._accepted_step > 0
        original(outbox)
        outbox._is_window_open = should_open(was_open, outbox._is_window_open)

    wrap_method(monkeypatch, Outbox, "_update_lag", update_lag)


def never_open_the_window(monkeypatch):
    set_window(monkeypatch, lambda was_open, is_lagging: False)


def leave_the_window_open(monkeypatch):
    set_window(monkeypatch, lambda was_open, is_lagging: was_open or is_lagging)


def ignore_the_window(monkeypatch):
    set_window(monkeypatch, lambda was_open, is_lagging: True)


def ignore_failed_spills(monkeypatch):
    monkeypatch.setattr(Buffer, "spill_bytes", lambda buffer, data: data)


def ignore_overdue_replicas(monkeypatch):
    monkeypatch.setattr(Router, "_list_overdue", lambda router, followers: [])


def keep_an_isolated_leader(monkeypatch):
    monkeypatch.setattr(Election, "_is_isolated", lambda election, commit_record: False)


def ignore_the_credit_of_subscriptions(monkeypatch):
    monkeypatch.setattr(Subscription, "has_credit", True)
    monkeypatch.setattr(Subscription, "has_reserve", True)


def ignore_the_credit_of_hops(monkeypatch):
    def dispatch_attempts(original, outbox):
        for receiver in outbox._receivers.values():
            receiver.unaccepted.clear()
        original(outbox)

    wrap_method(monkeypatch, Outbox, "_dispatch_attempts", dispatch_attempts)


def pin_before_the_prefix_is_applied(monkeypatch):
    def close_due_step(original, stepper, *, can_pin):
        cut = min(stepper.cuts, default=0)
        if (is_closed := original(stepper, can_pin=can_pin)) and can_pin:
            stepper.pinned_cut = max(stepper.pinned_cut, cut)
        return is_closed

    wrap_method(monkeypatch, Stepper, "close_due_step", close_due_step)


def forget_to_announce_cuts(monkeypatch):
    wrap_method(
        monkeypatch, Stepper, "add_cut", lambda original, self, cut: self._has_predictor and original(self, cut)
    )


def announce_cuts_in_late_replays(monkeypatch):
    monkeypatch.setattr("kinetic.protocol.replica.replica._CUT_REPLAY_STEPS_MAX", 10**6)


def forget_pinned_cuts_after_failover(monkeypatch):
    wrap_method(monkeypatch, Allocator, "__init__", lambda original, *arguments: original(*arguments[:-1], []))


def run_one_step_ahead(monkeypatch):
    step_limit = Stepper.step_limit.fget
    monkeypatch.setattr(Stepper, "step_limit", property(lambda stepper: step_limit(stepper) + 1))


def close_steps_without_a_quorum(monkeypatch):
    monkeypatch.setattr(Plan, "quorum", 1)


def never_resend(monkeypatch):
    monkeypatch.setattr(Replica, "_handle_lost", lambda replica, attempt: None)


def keep_batches_without_a_next_stage(monkeypatch):
    def handle_tick(original, replica, **verdicts):
        original(replica, **verdicts | {"is_downstream_reachable": False})

    wrap_method(monkeypatch, Replica, "handle_tick", handle_tick)


def keep_released_saved_contexts(monkeypatch):
    def release_attempt(original, buffer, attempt):
        buffer.leaked_saved_context = attempt.saved_context
        original(buffer, attempt)

    wrap_method(monkeypatch, Buffer, "release_attempt", release_attempt)


def restart_a_late_batch(monkeypatch):
    def handle_tick(original, replica, **verdicts):
        original(replica, **verdicts)
        for attempt in list(replica._buffer.attempts)[:1]:
            if attempt.batch == 1 and not replica._restart_count:
                replica._restart_attempt(attempt)

    wrap_method(monkeypatch, Replica, "handle_tick", handle_tick)


def refuse_sums_while_leaving(monkeypatch):
    def handle_contribution(original, leader, subscription, message):
        if leader._handover.is_leaving and message.kind != Kind.UPDATE:
            subscription.return_credit(count_bytes(message))
            subscription.link.send(Refusal(message.kind, message.batches, leader._encode_ledgers()[message.kind]))
        else:
            original(leader, subscription, message)

    wrap_method(monkeypatch, Leader, "_handle_contribution", handle_contribution)


def tag_weights_that_are_never_saved(monkeypatch):
    """The last stage's gradients come from a state with the right term and step that is in no version."""

    def check_tags(original, checker, stage, gradient, tags):
        lineage = *gradient.lineage[:-1], copy.copy(gradient.lineage[-1].get_weights_state())
        original(checker, stage, SimpleNamespace(batch=gradient.batch, lineage=lineage), tags)

    wrap_method(monkeypatch, FeedbackChecker, "_check_tags", check_tags)


def resign_during_a_long_pass(monkeypatch):
    def handle_tick(original, node):
        if node.leader and node.leader.term == 1 and node.replica._meter.is_running:
            node._end_term("a pass is running")
        original(node)

    wrap_method(monkeypatch, Node, "handle_tick", handle_tick)


def run_faults(seed):
    run_with_faults(create_cluster(seed, interim_backlog_steps=0, microbatch_count=240, max_unsaved_steps=5))


def run_cutoff(seed):
    run_with_cutoff(create_cluster(seed, max_staleness_steps=20, microbatch_count=400), 2)


def run_cutoff_with_a_small_buffer(seed):
    run_with_cutoff(create_cluster(seed, buffer_bytes=4 * Scenario().batch_bytes), 2)


def run_cutoff_with_an_odd_buffer(seed):
    run_with_cutoff(create_cluster(seed, buffer_bytes=round(4.5 * Scenario().batch_bytes)), 2)


def run_store_outage(seed):
    cluster = start_training(create_cluster(seed, max_staleness_steps=20, microbatch_count=400))
    cluster.store.outages.append(lambda address: True)
    cluster.scheduler.run_for(3)


def run_hung_pass(seed):
    run_with_broken_replica(create_cluster(seed), 1, "hung pass", is_leader=False)


def run_cutoff_with_a_large_buffer(seed):
    run_with_cutoff(create_cluster(seed, buffer_bytes=200 * Scenario().batch_bytes, microbatch_count=1000), 2)


def run_cutoff_without_limits(seed):
    run_with_cutoff(create_cluster(seed, microbatch_count=1000), 2)


def run_slow_stage(seed):
    run_with_slow_stage(*(create_cluster(seed, microbatch_count=600) for _ in range(2)), 1)


def run_slowed_stage(seed):
    clusters = (create_cluster(seed, microbatch_count=1800) for _ in range(2))
    run_with_slow_stage(*clusters, 1, is_slow_from_start=False)


def run_long_backlog(seed):
    cluster = start_training(create_cluster(seed, replica_count=1, microbatch_count=1000))
    cluster.machines[1].slowdown = 20
    cluster.scheduler.run_for(10)


def run_slow_replica(seed):
    run_without_failures(create_cluster(seed, batches_per_step=8), has_slow_replica=True)


def run_stranded_replica(seed):
    run_with_broken_replica(create_cluster(seed), 1, "cannot reach the next stage", is_leader=False)


def run_congested_links(message_type, seed):
    cluster = start_training(create_cluster(seed, window_bytes=1, max_staleness_steps=1000, microbatch_count=800))
    address = next(machine.address for machine in cluster.get_machines(0) if machine is not cluster.get_leader(0))
    cluster.network.filters.append(lambda sender, _, message: 5 * (sender == address and type(message) is message_type))
    cluster.scheduler.run_for(8)


def run_failover_after_replays(seed):
    """A replay has no update whose loss would restart it, and its gradient returns after its weights' rollback."""
    limits = {"max_staleness_steps": 400, "microbatch_count": 4000, "commit_seconds": 2}
    cluster = start_training(create_cluster(seed, stage_count=2, replica_count=3, **limits))
    faults = Faults(cluster)
    faults.inject_stage_cutoff(8, stage=1)
    for is_leader in (False, True):
        cluster.scheduler.run_for(1.5 + cluster.random.random())
        faults.restart_machine(cluster.find_machine(0, is_leader=is_leader), 4, is_power_loss=True)
    cluster.scheduler.run_for(16)


def run_late_sums(seed):
    cluster = start_training(create_cluster(seed, stage_count=2, replica_count=6, max_staleness_steps=2))
    address = cluster.find_machine(0, is_leader=False).address
    cluster.network.filters.append(lambda sender, _, message: sender == address and type(message) is Contribution)
    cluster.scheduler.run_for(8)


def run_congested_subscription(seed):
    run_congested_links(Contribution, seed)


def run_congested_hop(seed):
    run_congested_links(Forward, seed)


def run_checkpoints(seed):
    cluster = start_training(create_cluster(seed, replica_count=3, microbatch_count=600))
    Faults(cluster).inject_message_type_faults(1)
    for _ in range(3):
        cluster.request_checkpoint()
        cluster.scheduler.run_for(1)
    finish_job(cluster)


def run_handover(seed):
    run_slow_handover()


def run_restore(seed):
    restore_pins_that_were_made_in_reverse_order(seed)


def run_blocked_restore(seed):
    restore_without_a_first_commit()


def run_fault_free(seed):
    run_without_failures(create_cluster(seed, batches_per_step=4, microbatch_count=400))


def run_without_old_weights(seed):
    run_without_failures(create_cluster(seed, batches_per_step=4, microbatch_count=400, allows_old_weights=False))


def run_backprop(seed):
    run_without_failures(create_cluster(seed, rule="backprop"))


def run_long_steps(seed):
    run_without_failures(create_cluster(seed, step_seconds=0.2))


def run_long_passes(seed):
    run_without_failures(create_cluster(seed, pass_seconds=1, microbatch_count=8))


@pytest.mark.parametrize(
    ("plant_bug", "run", "expected_message"),
    [
        (skip_update_ledger_check, run_faults, "P1: .* applied batch .* twice"),
        (acknowledge_before_fsync, run_faults, "P1: .* is fsynced only on"),
        (ignore_fencing, run_faults, "P1: the commit record .* went back"),
        (reinitialize_after_failover, run_faults, "P1: .* rolled back saved step"),
        (delete_the_confirmed_file, run_faults, "P1: .* may be the commit record"),
        (complete_before_the_ledgers_are_saved, run_faults, "P1: .* complete without an update"),
        (complete_before_the_ledgers_are_saved, run_faults, "P2: .* complete without feedback"),
        (ignore_the_unsaved_step_limit, run_blocked_restore, "P1: .* with only step .* saved"),
        (ignore_the_unsaved_step_limit, run_faults, "P1: .* with only step .* saved"),
        (keep_attempts_of_rolled_back_weights, run_failover_after_replays, "P2: .* rolled-back weights"),
        (skip_feedback_ledger_check, run_faults, "P2: .* trained its predictor on batch .* twice"),
        (skip_interim_ledger_check, run_faults, "P2: .* counted an interim gradient of batch .* twice"),
        (count_interim_sums_as_feedback, run_faults, "P2: .* sums of another kind"),
        (record_the_tags_of_another_batch, run_faults, "P2: .* has tags"),
        (hide_interim_estimates, run_faults, "P2: .* passed Arrival"),
        (tag_with_the_current_step, run_faults, "P2: .* has tags"),
        (age_replays_by_their_weights, run_faults, "P2: .* passed Arrival"),
        (restore_the_completions_of_the_first_stage, run_restore, "P2: .* complete without feedback"),
        (exceed_the_staleness_limit_by_one, run_cutoff, "P3: .* has staleness"),
        (age_feedback_by_its_tag_alone, restart_the_first_stage_at_its_limit, "P3: .* past its newest feedback"),
        (accept_old_sums, run_late_sums, "P3: .* has staleness"),
        (hide_the_pause_reason, run_cutoff, "P3: .* is paused and reports"),
        (hide_the_pause_reason, run_cutoff_with_a_small_buffer, "P4: .* is paused and reports"),
        (ignore_the_buffer_limit, run_cutoff_with_a_small_buffer, "P4: .* holds .* bytes"),
        (admit_the_batch_that_crosses_the_limit, run_cutoff_with_an_odd_buffer, "P4: .* holds .* bytes"),
        (ignore_failed_spills, fill_buffers_after_failed_spills, "P4: .* in memory"),
        (never_open_the_window, run_cutoff_without_limits, "P4: the window .* binds"),
        (never_open_the_window, run_slowed_stage, "P4: the window .* binds"),
        (never_open_the_window, run_slow_stage, "P4: the stages before slow stage 1 took"),
        (ignore_the_window, run_uneven_chain, "window: "),
        (leave_the_window_open, run_outage_after_a_slowdown, "window: "),
        (keep_old_versions, run_fault_free, "P4: .* holds .* versions"),
        (wait_for_a_silent_downstream_stage, run_cutoff_without_limits, "P4: .* before any limit"),
        (wait_for_a_silent_downstream_stage, run_cutoff_with_a_large_buffer, "P4: stage 1 .* before any limit"),
        (pace_by_the_downstream_stage, run_slow_stage, "P4: the stages before slow stage 1 took"),
        (ignore_the_credit_of_subscriptions, run_congested_subscription, "P4: the link .* queues .*Contribution"),
        (ignore_the_credit_of_hops, run_congested_hop, "P4: the link .* queues .*Forward"),
        (ignore_the_credit_of_hops, run_long_backlog, "P4: .* queues .* batches"),
        (pin_before_the_prefix_is_applied, run_checkpoints, "P5: .* pinned cut"),
        (delete_pinned_files, run_checkpoints, "P5: .* which is pinned"),
        (forget_to_announce_cuts, run_fault_free, "P5: .* missed a cut"),
        (announce_cuts_in_late_replays, export_across_a_replay, "P5: .* inside a replayed range"),
        (forget_pinned_cuts_after_failover, kill_first_leader_after_its_pin, "P5: .* did not survive"),
        (run_one_step_ahead, run_without_old_weights, "alignment: .* before step .* had closed"),
        (run_one_step_ahead, run_long_steps, "alignment: .* before step .* had closed"),
        (run_one_step_ahead, run_backprop, "alignment: .* before step .* had closed"),
        (close_steps_without_a_quorum, run_slow_replica, "alignment: .* without a quorum"),
        (ignore_overdue_replicas, run_hung_pass, "progress: "),
        (keep_an_isolated_leader, partition_a_leader_partially, "progress: "),
        (never_resend, run_faults, "progress: "),
        (keep_batches_without_a_next_stage, run_stranded_replica, "progress: "),
        (keep_released_saved_contexts, run_fault_free, "leak: "),
        (restart_a_late_batch, run_fault_free, "replay: "),
        (refuse_sums_while_leaving, run_handover, "replay: "),
        (tag_weights_that_are_never_saved, run_fault_free, "P2: a tag names unsaved step"),
        (resign_during_a_long_pass, run_long_passes, "election: "),
    ],
    ids=lambda value: getattr(value, "__name__", "is_caught"),
)
def test_planted_bug(monkeypatch, plant_bug, run, expected_message):
    plant_bug(monkeypatch)
    monkeypatch.setattr(Node, "check_invariants", lambda node: None)  # the checkers must find the bug on their own
    with pytest.raises(Violation, match=expected_message):
        for seed in range(SEED_COUNT):
            try:
                run(seed)
            except Violation as error:
                if re.match(expected_message, str(error)):  # a bug may also break other promises first
                    raise


def keep_released_bytes(monkeypatch):
    def release_attempt(original, buffer, attempt):
        original(buffer, attempt)
        buffer.byte_count += 1

    wrap_method(monkeypatch, Buffer, "release_attempt", release_attempt)


def forget_to_queue_attempts(monkeypatch):
    monkeypatch.setattr(Outbox, "submit_attempt", lambda outbox, attempt: setattr(attempt, "ticket", 0))


def forget_claims(monkeypatch):
    def claim_batch(original, contributor, kind, attempt):
        is_needed = original(contributor, kind, attempt)
        contributor._claimed[kind].clear()
        return is_needed

    wrap_method(monkeypatch, Contributor, "claim_batch", claim_batch)


def forget_the_open_step(monkeypatch):
    def accept(original, stepper, contribution, on_added):
        is_accepted = original(stepper, contribution, on_added)
        stepper._open_batches.clear()
        return is_accepted

    wrap_method(monkeypatch, Stepper, "accept_contribution", accept)


@pytest.mark.parametrize(
    ("plant_bug", "expected_message"),
    [
        (keep_released_bytes, "byte_count"),
        (forget_to_queue_attempts, "sent tickets"),
        (forget_claims, "batches with lost updates"),
        (forget_the_open_step, "batches of the open step"),
    ],
)
def test_planted_bug_breaks_an_invariant(monkeypatch, plant_bug, expected_message):
    plant_bug(monkeypatch)
    with pytest.raises(InvariantError, match=expected_message):
        finish_job(create_cluster())
