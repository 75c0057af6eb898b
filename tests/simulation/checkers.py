"""One checker per promise, and one each for alignment, progress, leaks and repeated work.

They judge the fake model's states and references, the links, the disks and the store. The protocol's ledgers, tags and
step records are only ever compared against those.
"""

import math
from collections import Counter
from itertools import accumulate, chain

from msgspec.structs import replace

from kinetic.interfaces import Arrival
from kinetic.protocol.ledger import decode_ids
from kinetic.protocol.messages import Backward, Contribution, Forward, Weights
from kinetic.protocol.records import TAG, StageState
from kinetic.protocol.version_format import compute_checksum, decode_block, decode_version
from tests.simulation.model import SAVED_CONTEXT_BYTES, Violation, create_mask, list_batches, select_lead_limit
from tests.simulation.window import WindowChecker

_LINK_BATCHES_MIN = 32  # replays of earlier steps may exceed a link's credit
_CUT_REPLAY_STEPS_MAX = 50
_OVERHEAD_BYTES = 1024  # what the protocol may count for each batch and message, besides its tensors


def decode_mask(data):
    ids = decode_ids(data)
    return (1 << len(ids)) - 1 if not ids or ids.max() == len(ids) - 1 else create_mask(ids)


class History:
    """The saved states of one stage: the ancestors of the state that its commit record names."""

    def __init__(self, restored_state):
        self.newest = None
        self.states = set()
        self.applied = 0
        self.fed_back, self.feedback_step = decode_mask(restored_state.fed_back), restored_state.feedback_step


class DurabilityChecker:
    """P1: what is reported as saved is durable, is never rolled back, and holds each update once."""

    def __init__(self, cluster, histories):
        self._cluster, self._plan, self._histories = cluster, cluster.plan, histories
        self._writes = {}  # (file, block, ids of the workers that have fsynced them) by (stage, commit id)

    def record_write(self, disk, request, data, deleted_keys):
        first_data, _, worker_ids = self._writes.setdefault((request.stage, request.id), (data, request.block, set()))
        if first_data != data:
            raise Violation("P1", f"stage {request.stage} wrote two different versions as {request.id}")
        worker_ids.add(disk.worker_id)
        self.check_deletions(disk, deleted_keys)

    def check_deletions(self, disk, deleted_keys):
        for stage, commit_id in deleted_keys:
            commit_record = self._cluster.commit_records[stage]
            saved_id = commit_record.commit.id if commit_record.commit else (0, 0)
            # Only the current term can still acknowledge a later commit.
            if commit_id == saved_id or (commit_id > saved_id and commit_id.term >= commit_record.term):
                raise Violation(
                    "P1", f"{disk.worker_id} deleted {commit_id} of stage {stage}, which may be the commit record"
                )
            if any(pin.id == commit_id and disk.worker_id in pin.locations for pin in commit_record.pins):
                raise Violation("P5", f"{disk.worker_id} deleted {commit_id} of stage {stage}, which is pinned")

    def record_fork(self, disk, file_ids):
        raise Violation("P1", f"{disk.worker_id} refuses a commit whose history lacks {file_ids}")

    def record_missed_files(self, disk, keys):
        if keys:
            raise Violation("P1", f"{disk.worker_id} reports that the job has continued without {keys}")

    def has_damaged_file(self, disk):
        return any(data != self._writes[key][0] for key, data in disk.files.items())

    def find_adopted_commit(self, stage, commit):
        """Return a recovery's `commit` under the id with which a leader wrote it."""
        commit_id = commit.id
        while commit_id.number == 0:
            commit_id = decode_block(self._writes[stage, commit_id][1]).parent
        return replace(commit, id=commit_id)

    def check_late_commit(self, stage, commit):
        """A store that was replaced may still acknowledge a commit, but only one that the recovery has kept."""
        if commit:
            state = self._cluster.registry.load_state(decode_version(self._writes[stage, commit.id][0])[1])
            if state not in self._histories[stage].states:
                raise Violation("P1", f"a replaced store saved {commit.id} of stage {stage}, which the recovery lost")

    def list_blocks(self):
        return [block for _, block, _ in self._writes.values() if block]

    def check_sync(self, stage, sync):
        saved = self._histories[stage].newest
        if sync.saved_step > (saved.step if saved else -1):
            raise Violation("P1", f"stage {stage} announced saved_step={sync.saved_step} before the store held it")

    def check_step(self, state):
        checkpoint = self._cluster.checkpoint
        saved = self._histories[state.stage].newest or (checkpoint and checkpoint.model_states[state.stage])
        if state.step - (saved_step := saved.step if saved else 0) > self._plan.max_unsaved_steps:
            raise Violation("P1", f"stage {state.stage} made step {state.step} with only step {saved_step} saved")

    def list_synced_hosts(self, stage, commit):
        worker_ids = self._writes.get((stage, commit.id), (None, None, set()))[2]
        return {self._cluster.disks[worker_id].host for worker_id in worker_ids.intersection(commit.locations)}

    def check_copies(self, stage, commit, previous=None):
        """`previous` has too few copies only if it is a pin that a recovery has found. Its repair may only add some."""
        count_min = len(self.list_synced_hosts(stage, previous)) if previous else math.inf
        if len(hosts := self.list_synced_hosts(stage, commit)) < min(count_min, self._plan.durable_copies):
            raise Violation("P1", f"stage {stage} saved {commit.id}, which is fsynced only on {sorted(hosts)}")

    def check_commit(self, stage, parent, commit):
        """Add the commit's new states to the history. Return the step records, with the states of each."""
        data, block, _ = self._writes[stage, commit.id]
        protocol_state, tensors = decode_version(data)
        if protocol_state != commit.state or compute_checksum(data) != commit.sha256:
            raise Violation("P1", f"the commit record of stage {stage} does not describe the file of {commit.id}")
        history, newest = self._histories[stage], self._cluster.registry.load_state(tensors)
        states = self._extend_history(history, newest)
        saved = decode_mask(commit.state.applied), commit.state.step, commit.state.weights_term
        if saved != (newest.applied, newest.step, newest.weights_term):
            raise Violation("P1", f"the ledger of stage {stage} differs from the updates in its weights")
        block, groups = decode_block(block), []
        # The states before a restore have no records in this run. Corrections between two snapshots share one.
        root_index = max((i for i, s in enumerate(states) if not (s.updates or s.feedback or s.interim)), default=-1)
        for state in states[root_index + 1 :]:
            if state.updates or not groups or groups[-1][0].updates or state.parent.is_dumped:
                groups.append([])
            groups[-1].append(state)
        steps = accumulate((bool(group and group[0].updates) for group in groups), initial=block.before.step)
        batches = [[gradient.batch for state in group for gradient in state.updates] for group in groups]
        expected = list(zip(list(steps)[1:], batches, strict=True))
        if expected and expected[-1][0] != newest.step:
            raise Violation("P1", f"the step records of stage {stage} in {commit.id} end at another step")
        if block.parent != (parent and parent.id) or [(r.step, r.applied) for r in block.records] != expected:
            raise Violation("P1", f"the step records of stage {stage} in {commit.id} differ from its steps")
        return list(zip(block.records, groups, strict=True))

    def check_complete(self, complete):
        for stage, history in enumerate(self._histories):
            if lost := complete & ~history.applied:
                raise Violation("P1", f"batches {list_batches(lost)} are complete without an update at stage {stage}")

    def _extend_history(self, history, newest):
        states, state = [], newest
        while state is not history.newest:
            if state is None:
                raise Violation("P1", f"stage {newest.stage} rolled back saved step {history.newest.step}")
            states.append(state)
            state = state.parent
        states.reverse()
        for state in states:
            history.states.add(state)
            applied = state.parent.applied if state.parent else 0
            for gradient in state.updates:
                if applied >> gradient.batch & 1:
                    raise Violation("P1", f"stage {state.stage} applied batch {gradient.batch} twice")
                if gradient.state.get_weights_state() not in history.states:
                    raise Violation(
                        "P1", f"stage {state.stage} applied batch {gradient.batch} from rolled-back weights"
                    )
                applied |= 1 << gradient.batch
        history.newest, history.applied = newest, newest.applied
        return states


class FeedbackChecker:
    """P2: each batch trains each predictor once, and its recorded tags name the weights that produced that gradient.

    An interim gradient is counted at most once, and never after a true one. Tagged weights are saved unless their term
    ends first.
    """

    def __init__(self, cluster, histories):
        self._cluster, self._plan, self._histories = cluster, cluster.plan, histories
        self._unsaved_states = [set() for _ in histories]  # by stage, the weights that saved tags name
        self._terms = {}  # of the saved tags, by stage and short term

    def check_commit(self, stage, commit, records):
        history = self._histories[stage]
        self.check_tagged_weights(stage, history.newest.step)
        for record, group in records:
            feedback = [gradient for state in group for gradient in state.feedback]
            expected = (
                [gradient.batch for gradient in feedback],
                [gradient.batch for state in group for gradient in state.interim],
            )
            if (recorded := (record.fed_back, record.interim)) != expected:
                raise Violation("P2", f"stage {stage} recorded {recorded}, not {expected}")
            for state in group:
                self._check_corrections(state)
            for gradient, tags in zip(feedback, record.tags, strict=True):
                self._check_tags(stage, gradient, list(TAG.iter_unpack(tags)))
                history.fed_back |= 1 << gradient.batch
                history.feedback_step = max(history.feedback_step, gradient.state.step)
            if record.applied:
                if record.used_feedback_step != history.feedback_step:
                    raise Violation("P3", f"step {record.step} of stage {stage} recorded a wrong used_feedback_step")
                check_staleness(self._plan, group[0], [(history.feedback_step, history.fed_back.bit_length() - 1)])
        newest, saved = history.newest, commit.state
        expected = history.fed_back, newest.had_interim & ~history.fed_back
        ledgers = tuple(map(decode_mask, (saved.fed_back, saved.interim)))
        if ledgers != expected or saved.feedback_step != history.feedback_step:
            raise Violation("P2", f"the ledgers of stage {stage} differ from the corrections in its predictor")

    def check_tagged_weights(self, stage, last_step=math.inf):
        """Tagged weights up to `last_step` must be saved if their term made the newest saved weights."""
        history, states = self._histories[stage], self._unsaved_states[stage]
        for state in list(states):
            if state in history.states or state.weights_term < history.newest.weights_term:
                states.remove(state)
            elif state.weights_term == history.newest.weights_term and state.step <= last_step:
                raise Violation("P2", f"a tag names unsaved step {state.step} of stage {stage} in a surviving term")

    def check_arrival(self, state, sums, arrival):
        """Compare `arrival` with what the optimizer's `state` holds for the batches of `sums`."""
        plan, batches = self._plan, create_mask(gradient.batch for gradient in sums)
        awaiting = state.had_interim & ~state.had_feedback
        own_step = sum(gradient.batch // plan.batches_per_step for gradient in sums) / len(sums)
        expected = Arrival(
            batch_count=len(sums),
            delay_steps=state.step - sum(gradient.state.step for gradient in sums) / len(sums),
            estimate_age_steps=find_open_step(plan, state.applied) - own_step,
            interim_count=(batches & awaiting).bit_count(),
            awaiting_count=awaiting.bit_count(),
        )
        # A checkpoint's step stays open although it has its quorum. After 0.2.0, later steps can have theirs too.
        open_steps = expected.estimate_age_steps - arrival.estimate_age_steps
        is_cut_step = self._cluster.checkpoint_request or self._awaits_cut(state, arrival.estimate_age_steps + own_step)
        if is_cut_step and open_steps > 0 and (self._cluster.is_resumed or round(open_steps) == 1):
            expected = replace(expected, estimate_age_steps=arrival.estimate_age_steps)
        if arrival != expected:
            raise Violation("P2", f"stage {state.stage} passed {arrival}, expected {expected}")

    def check_complete(self, complete):
        for stage, history in enumerate(self._histories[:-1]):
            if self._plan.rule == "synthetic" and (lost := complete & ~history.fed_back):
                raise Violation("P2", f"batches {list_batches(lost)} are complete without feedback at stage {stage}")

    def _awaits_cut(self, state, step):
        """Return whether `step` precedes an announced cut whose batches `state` has not all applied."""
        cut = self._plan.get_step_end(round(step))
        is_announced = math.isclose(step, round(step), abs_tol=1e-6) and cut in self._cluster.announced_cuts
        return is_announced and bool((1 << cut) - 1 & ~state.applied)

    def _check_corrections(self, state):
        parent = state.parent
        counted = parent.fed_back | parent.had_feedback | (parent.had_interim if state.interim else 0)
        for gradient in state.feedback or state.interim:
            if counted >> gradient.batch & 1:
                verb = "counted an interim gradient of" if state.interim else "trained its predictor on"
                raise Violation("P2", f"stage {state.stage} {verb} batch {gradient.batch} twice")
            if gradient.state.get_weights_state() not in self._histories[state.stage].states:
                raise Violation("P2", f"stage {state.stage} corrected batch {gradient.batch} with rolled-back weights")
            counted |= 1 << gradient.batch

    def _check_tags(self, stage, gradient, tags):
        expected = [(state.weights_term % 2**32, state.step) for state in gradient.lineage]
        if tags != expected or len(tags) != self._plan.stage_count - stage:
            raise Violation(
                "P2", f"the gradient of batch {gradient.batch} at stage {stage} has tags {tags}, not {expected}"
            )
        for state in gradient.lineage:
            if (
                self._terms.setdefault((state.stage, state.weights_term % 2**32), state.weights_term)
                != state.weights_term
            ):
                raise Violation("P2", f"the tags of stage {state.stage} confuse term {state.weights_term} with another")
        for state in gradient.lineage[1:]:
            self._unsaved_states[state.stage].add(state.get_weights_state())


def check_staleness(plan, state, feedback):
    """P3: no step uses a predictor whose newest true gradient, or an update, is more than K steps old.

    `feedback` yields the forward step and the batch of each true gradient that counts.
    """
    if not plan.has_predictor(state.stage):
        return
    oldest_step = min(gradient.state.step for gradient in state.updates)
    own_step = min(gradient.batch for gradient in state.updates) // plan.batches_per_step
    feedback_step = fed_back_step = 0
    for step, batch in chain([(0, 0)], feedback):
        feedback_step, fed_back_step = max(feedback_step, step), max(fed_back_step, batch // plan.batches_per_step)
        staleness_steps, lead_steps = state.step - min(feedback_step, oldest_step), own_step - fed_back_step
        if staleness_steps <= plan.max_staleness_steps and lead_steps < plan.max_staleness_steps:
            return
    if staleness_steps > plan.max_staleness_steps:
        raise Violation("P3", f"step {state.step} of stage {state.stage} has staleness {staleness_steps}")
    raise Violation("P3", f"stage {state.stage} applied a batch {lead_steps} steps past its newest feedback")


def iterate_feedback(state):
    """Yield the forward step and the batch of each true gradient in `state`."""
    while state.parent:
        for gradient in state.feedback:
            yield gradient.state.step, gradient.batch
        state = state.parent
    yield state.feedback_step, state.fed_back.bit_length() - 1


def has_overlap(plan):
    return plan.rule == "synthetic" and plan.replica_count > 1 and plan.allows_old_weights


def get_quorum(plan):
    count = plan.batches_per_step
    if plan.rule == "backprop" or plan.replica_count == 1 or not plan.allows_old_weights:
        return count
    return max(1, min(count + count // -plan.replica_count, count - round(0.15 * count)))


def find_open_step(plan, applied):
    """Return the first step t for which `applied` has fewer than t steps' batches and a quorum."""
    return min((applied.bit_count() - get_quorum(plan)) // plan.batches_per_step + 1, plan.step_count - 1)


class AlignmentChecker:
    """A forward pass uses its step's version or, with several replicas, the one before. No step lacks a quorum."""

    def __init__(self, cluster):
        self._cluster, self._plan = cluster, cluster.plan
        self.is_exact = False  # no replica fails, straggles or overtakes another
        self.is_failure_free = False
        self.has_consent = False  # the operator has accepted that `backprop` repeats steps with newer weights

    def check_forward(self, batch, state):
        plan, step = self._plan, batch // self._plan.batches_per_step
        is_delayed = plan.rule == "delayed" and state.stage < plan.stage_count - 1
        closed_step = step - (plan.max_staleness_steps if is_delayed else 1 + has_overlap(plan))
        # At K, a step of 0.2.0 whose batches are all fed back needs a later step's feedback before it can close.
        while closed_step >= 0 and self._cluster.is_resumed and self._has_feedback(state, closed_step):
            closed_step -= 1
        if closed_step >= find_open_step(plan, state.applied):
            raise Violation("alignment", f"stage {state.stage} ran batch {batch} before step {closed_step} had closed")
        if self.is_exact and not is_delayed and state.step != step:
            raise Violation("alignment", f"stage {state.stage} ran batch {batch} with the weights of step {state.step}")

    def check_step(self, state):
        plan, batches = self._plan, sorted(gradient.batch for gradient in state.updates)
        step = find_open_step(plan, state.parent.applied)
        expected = list(range(step * plan.batches_per_step, min((step + 1) * plan.batches_per_step, plan.batch_count)))
        # Under `delayed` or after 0.2.0, a checkpoint's step can have its quorum early. Its stragglers then step.
        prefix = (1 << (batches[0] // plan.batches_per_step + 1) * plan.batches_per_step) - 1
        completes_cut = self._cluster.checkpoint_request and batches[0] < expected[0] and not prefix & ~state.applied
        if state.applied.bit_count() < expected[0] + min(get_quorum(plan), len(expected)) and not completes_cut:
            raise Violation("alignment", f"stage {state.stage} closed step {step} without a quorum: {batches}")
        if self.is_exact and (batches, step + 1) != (expected, state.step):
            raise Violation("alignment", f"step {state.step} of stage {state.stage} applied {batches}, not {expected}")
        if self.is_failure_free and plan.rule == "synthetic" and state.step != step + 1:
            raise Violation("alignment", f"stage {state.stage} merged {step + 1} steps into {state.step}")
        if plan.rule == "backprop":
            self._check_backprop_step(state, batches, expected)

    def can_step(self, applied, available):
        """Return whether the batches that are available to a stage suffice for its next step."""
        plan, step = self._plan, find_open_step(self._plan, applied)
        if step == plan.step_count - 1:
            return applied != applied | available == (1 << plan.batch_count) - 1
        return find_open_step(plan, applied | available & (1 << plan.get_step_end(step)) - 1) > step

    def _check_backprop_step(self, state, batches, expected):
        """Every gradient is exact. Newer weights are allowed only with the operator's consent."""
        if batches != [batch for batch in expected if not state.parent.applied >> batch & 1]:
            raise Violation("alignment", f"backprop step {state.step} applied {batches}, expected {expected}")
        versions = {version for gradient in state.updates for version in gradient.lineage or [gradient.state]}
        prefix = (1 << expected[0]) - 1
        for version in versions:
            if prefix & ~version.applied or (not self.has_consent and version.applied != state.parent.applied):
                raise Violation("alignment", f"backprop step {state.step} used gradients of step {version.step}")

    def _has_feedback(self, state, step):
        count = self._plan.batches_per_step
        return not ~(state.fed_back | state.had_feedback) >> step * count & (1 << count) - 1


class PushbackChecker:
    """P4: memory and queues are bounded, and the stages before a cut-off stage stop only at a declared limit."""

    def __init__(self, cluster, histories):
        self._cluster, self._histories = cluster, histories
        self._scenario, self._plan = scenario, plan = cluster.scenario, cluster.plan
        has_interim = plan.interim_backlog_steps is not None
        self._interim_count = has_interim * plan.window_steps * plan.get_share(plan.replica_count)  # reserved gradients
        self._link_batches = max(_LINK_BATCHES_MIN, plan.window_steps * plan.batches_per_step) + 1
        self._link_gradients = max(self._link_batches, 8 * plan.window_bytes // scenario.activation_bytes + 1)
        self._link_messages = plan.window_bytes // scenario.weights_bytes + 2  # one crosses the window, one is urgent

    def check_replica(self, host):
        scenario, usage, version_count = self._scenario, host.model.usage, len(host.model.stashed_versions)
        payload_count = usage["saved_contexts"] if host.stage else 0
        byte_count = (payload_count + usage["outputs"] + usage["gradients"]) * scenario.activation_bytes
        byte_count += usage["saved_context bytes"] + version_count * scenario.weights_bytes
        if (
            scenario.has_uneven_batches and host.node.replica.is_busy
        ):  # the size of a saved context is known after its pass
            byte_count -= SAVED_CONTEXT_BYTES
        if byte_count > (limit := self._plan.buffer_bytes) and max(usage["saved_contexts"], usage["outputs"]) > 1:
            raise Violation("P4", f"{host.address} holds {byte_count} bytes in {dict(usage)}, above {limit}")
        if usage["versions"] > version_count + 2:  # the newest, and that of a running pass
            raise Violation("P4", f"{host.address} holds {usage['versions']} versions for {version_count} in use")
        # A sender's previous processes may still have their links.
        if (inbox_count := usage["payloads"] - payload_count) > 3 * self._link_batches:
            raise Violation("P4", f"{host.address} queues {inbox_count} batches")
        if usage["sums"] > 2 * self._link_messages * len(self._cluster.disks):
            raise Violation("P4", f"{host.address} queues {usage['sums']} contributions")

    def check_link(self, end):
        counts = Counter(type(entry[0]) for entry in end.queue)
        is_overfull = counts[Forward] > self._link_batches or counts[Backward] > self._link_gradients
        if is_overfull or counts[Weights] + counts[Contribution] > self._link_messages:
            names = {kind.__name__: count for kind, count in counts.items()}
            raise Violation("P4", f"the link from {end.process.address} to {end.remote_address} queues {names}")

    def check_upstream_at_limit(self, cut_off_stage):
        """Call this once the stages before `cut_off_stage` have stopped making progress.

        The window is a limit only in front of a stage that has itself stopped at a limit.
        """
        available, stopped_stages = (1 << self._plan.batch_count) - 1, []
        limits = list(map(self._list_reached_limits, range(cut_off_stage)))
        for stage, history in enumerate(self._histories[:cut_off_stage]):
            if self._cluster.checkers.alignment.can_step(history.applied, available):
                is_paused = any(report.pause for report in self._cluster.commit_records[stage].replicas)
                stopped_stages.append(stage if is_paused else self._find_blocking_stage(stage, available))
            available = history.applied
        for stage in reversed(stopped_stages):
            commit_record = self._cluster.commit_records[stage]
            if not any(limits[stage:]):
                raise Violation("P4", f"stage {stage} stopped at step {commit_record.step} before any limit")
            reasons = {report.pause for report in commit_record.replicas}
            if not (reasons & limits[stage] or ("window" in reasons and any(limits[stage + 1 :]))):
                promise = "P3" if "staleness" in limits[stage] else "P4"
                raise Violation(promise, f"stage {stage} is paused and reports {reasons}")

    def _find_blocking_stage(self, stage, available):
        """Return the stage that must run the next forward pass for `stage` to step with the `available` batches.

        A full buffer evicts outputs whose updates it has applied. Such a batch waits for its replay at that stage.
        """
        checkers, applied = self._cluster.checkers, self._histories[stage].applied
        for sender in reversed(range(stage)):
            inputs = checkers.forwarded[stage] | self._get_held_batches(sender)
            if checkers.alignment.can_step(applied, available & inputs):
                return sender + 1
        return 0

    def _get_held_batches(self, stage):
        return create_mask(batch for host in self._cluster.get_hosts(stage) for batch in +host.model.stashed_batches)

    def _list_reached_limits(self, stage):
        plan, history = self._plan, self._histories[stage]
        fed_back_step = max(history.fed_back.bit_length() - 1, 0) // plan.batches_per_step
        open_step = find_open_step(plan, history.applied)
        staleness_steps = max(history.newest.step - history.feedback_step, open_step - fed_back_step)
        is_stale = staleness_steps >= self._compute_staleness_limit(open_step)
        needs_feedback = self._awaits_feedback(stage, open_step)
        if not self._scenario.trust:
            lead_limit = select_lead_limit(self._scenario, history.newest)
            needs_feedback |= is_stale or (staleness_steps > lead_limit.steps and not lead_limit.covers_outage)
        is_full = any(map(self._is_buffer_full, self._cluster.get_hosts(stage)))
        limits = {"buffer": is_full, "staleness": is_stale, "feedback": needs_feedback}
        return {name for name, is_reached in limits.items() if is_reached}

    def _compute_staleness_limit(self, open_step):
        """Return K, or the documented share of the remaining steps: at least 1/16 of the job, and 2 a stage plus 3."""
        plan = self._plan
        if plan.lead_fraction_max is None:
            return plan.max_staleness_steps
        lead_steps = math.floor(plan.lead_fraction_max * (plan.step_count - open_step))
        return min(plan.max_staleness_steps, max(lead_steps, plan.step_count // 16, 2 * plan.stage_count + 3))

    def _awaits_feedback(self, stage, open_step):
        """Return whether the stage holds a batch without whose true gradient it must not make `open_step`."""
        plan, held = self._plan, self._get_held_batches(stage)
        return plan.lead_fraction_max is not None and open_step == plan.step_count - 1 and bool(held)

    def _get_batch_bytes(self, stage):
        return SAVED_CONTEXT_BYTES + (bool(stage) + 1) * self._scenario.activation_bytes

    def _is_buffer_full(self, host):
        """Return whether the buffer lacks space for one more batch and its version."""
        byte_count = (host.model.usage["saved_contexts"] + 1) * (self._get_batch_bytes(host.stage) + _OVERHEAD_BYTES)
        byte_count += host.model.usage["saved_context bytes"] - host.model.usage["saved_contexts"] * SAVED_CONTEXT_BYTES
        byte_count += min(host.model.usage["saved_contexts"] + 1, self._interim_count) * self._scenario.activation_bytes
        byte_count += (len(host.model.stashed_versions) + 1) * self._scenario.weights_bytes
        return host.model.usage["saved_contexts"] and byte_count > self._plan.buffer_bytes


class ConsistencyChecker:
    """P5: every stage's pin holds exactly the batches below the cut, and can be read."""

    def __init__(self, cluster, histories):
        self._cluster, self._histories = cluster, histories
        self._checked_pins = set()

    def check_recovered_pins(self, stage, pins):
        """Under `backprop`, a recovery may also pin a file whose weights were saved with exactly the cut's batches."""
        for pin in (pin for pin in pins if (stage, pin.id, pin.sha256, pin.state) not in self._checked_pins):
            if self._cluster.plan.rule != "backprop":
                raise Violation("P5", f"a recovery of stage {stage} lists a version that was never pinned")
            state = self._cluster.registry.load_state(decode_version(self.read_pin(stage, pin))[1])
            if state not in self._histories[stage].states or state.applied != (1 << pin.state.pinned_cut) - 1:
                raise Violation("P5", f"a recovery of stage {stage} pins {pin.id}, which is no saved state of its cut")

    def check_pins(self, stage, previous_pins, commit_record):
        for pin in commit_record.pins:
            if pin in previous_pins:
                continue
            previous = next((old for old in previous_pins if replace(old, locations=pin.locations) == pin), None)
            self._cluster.checkers.durability.check_copies(stage, pin, previous)
            if previous:
                continue  # it has been copied again
            self._checked_pins.add((stage, pin.id, pin.sha256, pin.state))
            cut, applied = pin.state.pinned_cut, self._histories[stage].applied
            if pin != commit_record.commit or applied != (1 << cut) - 1:
                raise Violation("P5", f"stage {stage} pinned cut {cut} with batches {list_batches(applied)}")

    def check_fit(self, checkpoint):
        """No stage ran the step before the cut on inputs that came from weights long after the cut."""
        plan = self._cluster.plan
        for state in checkpoint.model_states if plan.rule == "synthetic" else ():
            sums = state.get_weights_state().updates
            for source in (
                gradient.source for gradient in sums if gradient.batch >= checkpoint.cut - plan.batches_per_step
            ):
                while source:
                    lead_steps = (source.state.applied.bit_count() - checkpoint.cut) // plan.batches_per_step
                    if lead_steps > _CUT_REPLAY_STEPS_MAX:
                        replay = f"stage {source.stage} replayed batch {source.batch} {lead_steps} steps after it"
                        raise Violation("P5", f"cut {checkpoint.cut} is inside a replayed range: {replay}")
                    source = source.source

    def read_pin(self, stage, pin):
        for worker_id in pin.locations:
            data = self._cluster.disks[worker_id].files.get((stage, pin.id))
            if data and compute_checksum(data) == pin.sha256:
                return data
        raise Violation("P5", f"no disk holds the pin {pin.id} of stage {stage}")


class Checkers:
    def __init__(self, cluster):
        self._cluster, self._plan = cluster, cluster.plan
        states = cluster.checkpoint.states if cluster.checkpoint else [StageState()] * cluster.plan.stage_count
        self.histories = list(map(History, states))
        self.durability = DurabilityChecker(cluster, self.histories)
        self.feedback = FeedbackChecker(cluster, self.histories)
        self.alignment = AlignmentChecker(cluster)
        self.pushback = PushbackChecker(cluster, self.histories)
        self.consistency = ConsistencyChecker(cluster, self.histories)
        self.window = WindowChecker(cluster)
        self.forward_counts, self.shed_counts = Counter(), Counter()  # by stage
        self.forwarded = [0] * len(self.histories)  # by stage, the batches of any forward pass
        self.progressed_at = self.completed_at = 0.0
        self.complete = 0
        self.issued_count = 0  # one more than the highest batch of any forward pass

    def check_forward(self, host, batch, state, is_shedding):
        self.shed_counts[host.stage] += is_shedding
        self.forward_counts[host.stage] += 1
        if host.node.context.member.is_standby:
            self._cluster.standby_pass_counts[host.stage] += 1
        self.forwarded[host.stage] |= 1 << batch
        self.issued_count = max(self.issued_count, batch + 1)
        self._cluster.print_trace(host.address, f"forward pass of batch {batch} at step {state.step}")
        self.alignment.check_forward(batch, state)
        self.window.check_forward(host.stage, batch)

    def check_step(self, state):
        check_staleness(self._plan, state, iterate_feedback(state))
        self.durability.check_step(state)
        self.alignment.check_step(state)

    def check_commit_record(self, stage, previous_commit_record, commit_record):
        parent = previous_commit_record.commit if previous_commit_record else None
        if previous_commit_record and (
            commit_record.term < previous_commit_record.term or (parent and not commit_record.commit)
        ):
            raise Violation(
                "P1", f"the commit record of stage {stage} went back from term {previous_commit_record.term}"
            )
        if not previous_commit_record:  # a first claim, or a commit record that an earlier release has left
            return
        commit, is_recovery = commit_record.commit, commit_record.epoch > previous_commit_record.epoch
        if commit and commit != parent:  # It is new, or has been copied again.
            self.durability.check_copies(stage, commit)
        if commit and is_recovery:
            if parent and (commit.sha256, commit.state) == (parent.sha256, parent.state):
                commit = parent
            else:
                commit = self.durability.find_adopted_commit(stage, commit)
        if commit and not (parent and replace(commit, locations=parent.locations) == parent):
            records = self.durability.check_commit(stage, parent, commit)
            self.feedback.check_commit(stage, commit_record.commit, records)
            if any(record.applied or record.fed_back for record, _ in records):
                self.progressed_at = self._cluster.scheduler.now
            if stage == 0:
                self._check_complete(decode_mask(commit_record.commit.state.complete))
        if is_recovery:
            self.consistency.check_recovered_pins(stage, commit_record.pins)
        elif commit_record.pins != previous_commit_record.pins:
            self.consistency.check_pins(stage, previous_commit_record.pins, commit_record)

    def check_finished(self):
        self._check_complete((1 << self._plan.batch_count) - 1)
        if not all(history.newest for history in self.histories):
            raise Violation("P1", "the job has finished although a stage has saved nothing")
        for stage in range(self._plan.stage_count):
            self.feedback.check_tagged_weights(stage)

    def find_leak(self):
        """Describe what a process still holds for a finished job, or return None."""
        for host in self._cluster.get_hosts():
            report, usage = host.node.replica.create_report(has_leader=True), host.model.usage
            limits = {"versions": 1, "optimizers": int(host.node.leader is not None)}
            held = {name: count for name, count in usage.items() if count > limits.get(name, 0)}
            if held or report.buffer_bytes or report.inbox_batches or report.outbox_batches:
                return f"{host.address} holds {held}, and reports {report}"
        return None

    def check_repeated_work(self, max_ratio, extra_count=0):
        for stage, count in sorted(self.forward_counts.items()):
            if count > max_ratio * self._plan.batch_count + extra_count:
                raise Violation(
                    "replay", f"stage {stage} ran {count} forward passes for {self._plan.batch_count} batches"
                )

    def _check_complete(self, complete):
        if complete & ~self.complete:
            self.progressed_at = self.completed_at = self._cluster.scheduler.now
        self.complete |= complete
        self.issued_count = max(self.issued_count, complete.bit_length())
        # After a restore, a stage's history is unknown until its first commit.
        if not self._cluster.checkpoint or all(history.newest for history in self.histories):
            self.durability.check_complete(complete)
            self.feedback.check_complete(complete)
