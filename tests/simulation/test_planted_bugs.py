"""Each test plants one bug by monkeypatching, and requires that the right checker reports it."""

import re

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from kinetic.protocol import leader, replica
from kinetic.protocol.buffer import Buffer
from kinetic.protocol.committer import Committer
from kinetic.protocol.inbox import Inbox
from kinetic.protocol.invariants import InvariantError
from kinetic.protocol.leader import Leader
from kinetic.protocol.leader_view import LeaderView
from kinetic.protocol.messages import Weights
from kinetic.protocol.node import Node
from kinetic.protocol.replica import Replica
from kinetic.protocol.router import Router
from kinetic.protocol.stepper import Stepper
from tests.simulation import environment
from tests.simulation.faults import Faults
from tests.simulation.model import Violation
from tests.simulation.process import Process
from tests.simulation.scenario import create_cluster, finish_job, run_seed, run_with_cutoff, run_without_failures

SEED_COUNT = 400


def wrap_method(monkeypatch, owner, name, wrapper):
    """Replace a method with `wrapper(original, self, ...)`."""
    original = getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *arguments, **options: wrapper(original, *arguments, **options))


def skip_ledger_check(monkeypatch, *, is_feedback):
    def accept(original, stepper, contribution):
        if contribution.is_feedback == is_feedback:
            ledger = stepper.accepted_feedback if is_feedback else stepper.accepted_updates
            ledger -= BitMap(contribution.batches)
        return original(stepper, contribution)

    wrap_method(monkeypatch, Stepper, "accept_contribution", accept)


def skip_update_ledger_check(monkeypatch):
    skip_ledger_check(monkeypatch, is_feedback=False)


def skip_feedback_ledger_check(monkeypatch):
    skip_ledger_check(monkeypatch, is_feedback=True)


def acknowledge_before_fsync(monkeypatch):
    def start_write(original, process, sender, request):
        process.acknowledge_write(sender, request)
        original(process, sender, request)

    wrap_method(monkeypatch, Process, "start_write", start_write)


def ignore_fencing(monkeypatch):
    def handle_read(original, committer, records):
        original(committer, records)
        committer.is_fenced = False

    wrap_method(monkeypatch, Committer, "_handle_read", handle_read)


def reinitialize_after_failover(monkeypatch):
    def initialize(original, leader, context, head, *arguments):
        original(leader, context, replace(head, commit=None), *arguments)
        leader.committer.head = head

    wrap_method(monkeypatch, Leader, "__init__", initialize)


def delete_the_confirmed_file(monkeypatch):
    monkeypatch.setattr(environment, "select_obsolete_files", lambda files, confirmed, _: {confirmed} & set(files))


def release_before_the_update_is_saved(monkeypatch):
    def release(replica, attempt):
        replica._buffer.remove_attempt(attempt)
        replica.inbox.mark_complete(attempt)

    monkeypatch.setattr(Replica, "_release_if_saved", release)


def return_gradients_of_unsaved_weights(monkeypatch):
    monkeypatch.setattr(Replica, "_queue_return", lambda replica, attempt: replica._returnable.append(attempt))


def tag_with_the_current_step(monkeypatch):
    def receive_gradient(original, self, attempt, gradient, tags):
        original(self, attempt, gradient, tags)
        attempt.tags = replica.TAG.pack(attempt.version.message.weights_term, self.leader.step) + tags

    wrap_method(monkeypatch, Replica, "_receive_gradient", receive_gradient)


def exceed_the_staleness_limit_by_one(monkeypatch):
    def accept_update(original, stepper, contribution):
        return original(stepper, replace(contribution, oldest_feedback_step=contribution.oldest_feedback_step + 1))

    wrap_method(monkeypatch, Stepper, "_accept_update", accept_update)


def hide_the_pause_reason(monkeypatch):
    def create_report(original, replica):
        report = original(replica)
        return replace(report, pause=None) if report.pause == "staleness" else report

    wrap_method(monkeypatch, Replica, "create_report", create_report)


def ignore_the_buffer_limit(monkeypatch):
    monkeypatch.setattr(Buffer, "_may_exceed_limit", lambda buffer, attempt: True)


def wait_for_a_silent_downstream_stage(monkeypatch):
    def is_eligible(original, replica, attempt):
        return replica.router.get_silence_seconds() < 0.5 and original(replica, attempt)

    wrap_method(monkeypatch, Replica, "_is_eligible", is_eligible)


def forward_past_the_cut(monkeypatch):
    def handle_sync(original, view, sender, message):
        return original(view, sender, replace(message, pinned_cut=2**31))

    wrap_method(monkeypatch, LeaderView, "handle_sync", handle_sync)


def pin_before_the_prefix_is_applied(monkeypatch):
    monkeypatch.setattr(leader, "contains_prefix", lambda ids, count: True)


def never_resend(monkeypatch):
    monkeypatch.setattr(Router, "_requeue_tickets", lambda router, tickets: None)


def keep_released_stashes(monkeypatch):
    def remove_attempt(original, buffer, attempt):
        buffer.leaked_stash = attempt.stash
        original(buffer, attempt)

    wrap_method(monkeypatch, Buffer, "remove_attempt", remove_attempt)


def report_a_late_batch_as_lost(monkeypatch):
    def handle_probe(original, inbox, sender, message):
        upstream = inbox._get_upstream(sender, message.session)
        upstream.held -= BitMap(list(upstream.held - upstream.queued)[:1])
        original(inbox, sender, message)

    wrap_method(monkeypatch, Inbox, "handle_probe", handle_probe)


def ignore_the_backprop_barrier(monkeypatch):
    monkeypatch.setattr(LeaderView, "get_barrier_epoch", lambda view: 2**31)


def run_backprop_with_lost_weights(seed):
    cluster = create_cluster(seed, rule="backprop")
    cluster.network.filters.append(
        lambda _, receiver, message: [] if type(message) is Weights and cluster.random.random() < 0.3 else None
    )
    finish_job(cluster)


def run_cutoff(seed):
    run_with_cutoff(create_cluster(seed, max_staleness_steps=20), 2)


def run_checkpoint(seed):
    cluster = create_cluster(seed, replica_count=3)
    Faults(cluster).inject_message_type_faults(3)
    cluster.request_checkpoint()
    finish_job(cluster)


def run_fault_free(seed):
    run_without_failures(create_cluster(seed, rule="delayed"), has_slow_replica=False)


@pytest.mark.parametrize(
    ("plant_bug", "run", "expected_message"),
    [
        (skip_update_ledger_check, run_seed, "P1: .* applied batch .* twice"),
        (acknowledge_before_fsync, run_seed, "P1: .* is fsynced only on"),
        (ignore_fencing, run_seed, "P1: the head .* went back"),
        (reinitialize_after_failover, run_seed, "P1: .* rolled back saved step"),
        (delete_the_confirmed_file, run_seed, "P1: .* may be the head"),
        (release_before_the_update_is_saved, run_seed, "P1: .* complete without an update"),
        (ignore_the_backprop_barrier, run_backprop_with_lost_weights, "P1: backprop step .* used gradients"),
        (skip_feedback_ledger_check, run_seed, "P2: .* trained its predictor on batch .* twice"),
        (return_gradients_of_unsaved_weights, run_seed, "P2: .* names unsaved step"),
        (tag_with_the_current_step, run_seed, "P2: .* has tags"),
        (exceed_the_staleness_limit_by_one, run_seed, "P3: .* has staleness"),
        (hide_the_pause_reason, run_cutoff, "P3: .* is paused and reports"),
        (ignore_the_buffer_limit, run_seed, "P4: .* stashes"),
        (wait_for_a_silent_downstream_stage, run_cutoff, "P4: .* before any limit"),
        (forward_past_the_cut, run_checkpoint, "P5: .* pinned cut"),
        (pin_before_the_prefix_is_applied, run_checkpoint, "P5: .* pinned cut"),
        (never_resend, run_seed, "progress: "),
        (keep_released_stashes, run_seed, "leak: "),
        (report_a_late_batch_as_lost, run_fault_free, "replay: "),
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
    def remove_attempt(original, buffer, attempt):
        original(buffer, attempt)
        buffer.byte_count += 1

    wrap_method(monkeypatch, Buffer, "remove_attempt", remove_attempt)


def forget_unsaved_attempts(monkeypatch):
    monkeypatch.setattr(Replica, "_release_if_saved", lambda replica, attempt: None)


def forget_to_queue_transfers(monkeypatch):
    def submit_transfer(router, transfer):
        router.transfers[transfer.ticket] = transfer

    monkeypatch.setattr(Router, "submit_transfer", submit_transfer)


@pytest.mark.parametrize(
    ("plant_bug", "expected_message"),
    [
        (keep_released_bytes, "byte_count"),
        (forget_unsaved_attempts, "finishing tickets"),
        (forget_to_queue_transfers, "neither sent nor queued"),
        (report_a_late_batch_as_lost, "tickets held for"),
    ],
)
def test_planted_bug_breaks_an_invariant(monkeypatch, plant_bug, expected_message):
    plant_bug(monkeypatch)
    with pytest.raises(InvariantError, match=expected_message):
        finish_job(create_cluster())
