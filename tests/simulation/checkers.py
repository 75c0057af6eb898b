"""One checker per promise, and one each for progress, leaks and repeated work.

They judge the fake model's states, the disks and the store. The protocol's ledgers, tags and step records are only
ever compared against those.
"""

from collections import Counter

from kinetic.protocol.ledger import decode_ids
from kinetic.protocol.records import TAG
from kinetic.protocol.version_format import compute_checksum, decode_block, decode_version
from tests.simulation.model import STASH_BYTES, Violation, get_state


def get_batch(plan, ids):
    batch = (ids.start - plan.first_microbatch) // plan.batch_microbatches
    if ids.stop != min(ids.start + plan.batch_microbatches, plan.microbatch_count) or batch < 0:
        raise Violation("P1", f"{ids} is not a batch of the job")
    return batch


class History:
    """The saved states of one stage: the ancestors of the state that its head names."""

    def __init__(self):
        self.newest = None
        self.states = set()
        self.applied, self.fed_back = set(), set()


class DurabilityChecker:
    """P1: what is reported as saved is durable, is never rolled back, and holds each update once."""

    def __init__(self, cluster, histories):
        self._cluster, self._plan, self._histories = cluster, cluster.plan, histories
        self._writes = {}  # (request, ids of the workers that have fsynced it) by (stage, commit id)

    def record_write(self, disk, request, deleted_keys):
        first_request, worker_ids = self._writes.setdefault((request.stage, request.id), (request, set()))
        if first_request.data != request.data:
            raise Violation("P1", f"stage {request.stage} wrote two different versions as {request.id}")
        worker_ids.add(disk.worker_id)
        for stage, commit_id in deleted_keys:
            head = self._cluster.heads[stage]
            if commit_id >= head.commit.id:
                raise Violation("P1", f"{disk.worker_id} deleted {commit_id} of stage {stage}, which may be the head")

    def check_sync(self, stage, sync):
        saved = self._histories[stage].newest
        if sync.saved_step > (saved.step if saved else -1):
            raise Violation("P1", f"stage {stage} announced saved_step={sync.saved_step} before the store held it")

    def check_step(self, state):
        saved = self._histories[state.stage].newest
        if saved and state.step - saved.step > self._plan.max_unsaved_steps:
            raise Violation("P1", f"stage {state.stage} made step {state.step} with only step {saved.step} saved")

    def check_commit(self, stage, parent, commit):
        """Add the commit's new states to the history, and return them with their step records."""
        request, worker_ids = self._writes.get((stage, commit.id), (None, set()))
        hosts = {self._cluster.disks[worker_id].host for worker_id in worker_ids.intersection(commit.locations)}
        if len(hosts) < self._plan.durable_copies:
            raise Violation("P1", f"stage {stage} saved {commit.id}, which is fsynced only on {sorted(hosts)}")
        protocol_state, tensors = decode_version(request.data)
        if protocol_state != commit.state or compute_checksum(request.data) != commit.sha256:
            raise Violation("P1", f"the head of stage {stage} does not describe the file of {commit.id}")
        history = self._histories[stage]
        states = self._extend_history(history, get_state(self._cluster.registry, tensors))
        if set(decode_ids(commit.state.applied)) != history.applied or commit.state.step != history.newest.step:
            raise Violation("P1", f"the ledger of stage {stage} differs from the updates in its weights")
        block = decode_block(request.block)
        states = [state for state in states if state.updates or state.feedback]
        recorded_states = states[len(states) - len(block.records) :] if not parent else states
        expected = [(state.step, [get_batch(self._plan, t.ids) for t in state.updates]) for state in recorded_states]
        if block.parent != (parent and parent.id) or [(r.step, r.applied) for r in block.records] != expected:
            raise Violation("P1", f"the step records of stage {stage} in {commit.id} differ from its steps")
        return states, dict(zip(recorded_states, block.records, strict=True))

    def check_complete(self, complete):
        for stage, history in enumerate(self._histories):
            if lost := complete - history.applied:
                raise Violation("P1", f"batches {sorted(lost)} are complete without an update at stage {stage}")

    def _extend_history(self, history, newest):
        states, state = [], newest
        while state is not history.newest:
            if state is None:
                raise Violation("P1", f"stage {newest.stage} rolled back saved step {history.newest.step}")
            states.append(state)
            state = state.parent
        states.reverse()
        history.newest = newest
        for state in states:
            history.states.add(state)
            for term in state.updates:
                batch = get_batch(self._plan, term.ids)
                if batch in history.applied:
                    raise Violation("P1", f"stage {state.stage} applied batch {batch} twice")
                if self._plan.rule == "synthetic" and term.state not in history.states:
                    raise Violation("P1", f"stage {state.stage} applied batch {batch} from rolled-back weights")
                history.applied.add(batch)
        return states


class FeedbackChecker:
    """P2: each true gradient trains its predictor once, and its tags name the saved weights that produced it."""

    def __init__(self, cluster, histories):
        self._plan, self._histories = cluster.plan, histories

    def check_commit(self, stage, commit, states, records):
        history = self._histories[stage]
        for state in states:
            batches = [get_batch(self._plan, term.ids) for term in state.feedback]
            for batch in batches:
                if batch in history.fed_back:
                    raise Violation("P2", f"stage {stage} trained its predictor on batch {batch} twice")
                history.fed_back.add(batch)
            if record := records.get(state):  # the states before a restore have no records in this run
                if record.fed_back != batches:
                    raise Violation("P2", f"stage {stage} recorded feedback {record.fed_back}, expected {batches}")
                for term, tags in zip(state.feedback, record.tags, strict=True):
                    self._check_tags(stage, term, list(TAG.iter_unpack(tags)))
        if set(decode_ids(commit.state.fed_back)) != history.fed_back:
            raise Violation("P2", f"the ledger of stage {stage} differs from the feedback in its predictor")

    def check_complete(self, complete):
        for stage, history in enumerate(self._histories[:-1]):
            if self._plan.rule == "synthetic" and (lost := complete - history.fed_back):
                raise Violation("P2", f"batches {sorted(lost)} are complete without feedback at stage {stage}")

    def _check_tags(self, stage, term, tags):
        expected = [(state.weights_term, state.step) for state in term.lineage]
        if tags != expected or len(tags) != self._plan.stage_count - stage:
            raise Violation("P2", f"the gradient of {term.ids} at stage {stage} has tags {tags}, expected {expected}")
        for state in term.lineage:
            while state.feedback and not state.updates:  # a predictor update leaves the stage's weights unchanged
                state = state.parent
            if state not in self._histories[state.stage].states:
                raise Violation("P2", f"a tag of {term.ids} names unsaved step {state.step} of stage {state.stage}")


def check_staleness(plan, state):
    """P3: no step, saved or not, uses a predictor whose newest true gradient is more than K steps old."""
    if plan.rule == "synthetic" and state.stage < plan.stage_count - 1:
        for term in state.updates:
            if (staleness_steps := state.step - term.state.feedback_step) > plan.max_staleness_steps:
                raise Violation("P3", f"step {state.step} of stage {state.stage} has staleness {staleness_steps}")


class PushbackChecker:
    """P4: memory stays within the buffer, and the stages before a cut-off stage stop only at a declared limit."""

    def __init__(self, cluster, histories):
        self._cluster, self._histories = cluster, histories
        self._plan = plan = cluster.plan
        # The constant above buffer_bytes: the batch that crosses the limit, and those of one step that cannot close.
        self._max_stash_count = plan.buffer_bytes // STASH_BYTES + 1 + plan.batches_per_step
        # Per upstream replica: a window for each of two epochs, and as much again for its previous process.
        self._max_inbox_length = 4 * plan.link_window * plan.replica_count + self._max_stash_count

    def check_process(self, process):
        if (stash_count := process.model.usage.stash_count) > self._max_stash_count:
            raise Violation("P4", f"{process.address} holds {stash_count} stashes, above {self._max_stash_count}")
        if (inbox_length := len(process.node.replica.inbox)) > self._max_inbox_length:
            raise Violation("P4", f"{process.address} queues {inbox_length} batches, above {self._max_inbox_length}")

    def check_upstream_at_limit(self, cut_off_stage):
        """Call this once the stages before `cut_off_stage` have stopped making progress."""
        plan, available_count = self._plan, self._plan.batch_count
        for stage, history in enumerate(self._histories[:cut_off_stage]):
            applied_count, state = len(history.applied), history.newest
            reasons = {report.pause for report in self._cluster.heads[stage].replicas}
            stash_count = max(process.model.usage.stash_count for process in self._cluster.get_processes(stage))
            # The protocol may reserve 10% of the buffer, and stop 25% short of K; per-batch overhead is below 5%.
            is_buffer_full = (stash_count + 1) * STASH_BYTES >= 0.85 * plan.buffer_bytes
            is_stale = state.step + 1 - state.feedback_step > 0.75 * plan.max_staleness_steps
            if applied_count < available_count:
                if not is_buffer_full and not is_stale:
                    raise Violation("P4", f"stage {stage} stopped at {applied_count} batches before any limit")
                if not reasons & {"buffer", "staleness"}:
                    raise Violation("P3" if is_stale else "P4", f"stage {stage} is paused and reports {reasons}")
            available_count = applied_count


class ConsistencyChecker:
    """P5: every stage's pin holds exactly the batches below the cut, and can be read."""

    def __init__(self, cluster, histories):
        self._cluster, self._histories = cluster, histories

    def check_pin(self, stage, head):
        cut, applied = head.pins[-1].state.pinned_cut, self._histories[stage].applied
        if head.pins[-1] != head.commit or applied != set(range(cut)):
            raise Violation("P5", f"stage {stage} pinned cut {cut} with batches {sorted(applied)}")

    def read_pin(self, stage, pin):
        for worker_id in pin.locations:
            data = self._cluster.disks[worker_id].files.get((stage, pin.id))
            if data and compute_checksum(data) == pin.sha256:
                return data
        raise Violation("P5", f"no disk holds the pin {pin.id} of stage {stage}")

    def check_finished(self):
        """A cut that was saved has become a checkpoint. A request that got no cut is served by the final versions."""
        cluster = self._cluster
        state = cluster.heads[0].commit.state
        if state.cut and state.cut not in [checkpoint.cut for checkpoint in cluster.checkpoints]:
            raise Violation("P5", f"the job finished without a checkpoint at cut {state.cut}")


def get_max_forward_ratio(plan, handover_count):
    """Return the forward passes that a stage may make for each batch in a run without failures."""
    if plan.rule != "synthetic":
        ratio = 1
    elif plan.max_staleness_steps < 8:  # an update can lose its step to that of every other replica
        ratio = 1 + plan.replica_count
    elif min(plan.max_staleness_steps, plan.max_unsaved_steps) < 100 or plan.max_contribution_age_steps < 8:
        ratio = 2  # an update that was deferred or refused is recomputed
    else:
        ratio = 1 if plan.replica_count == 1 else 1.5
    # A handover redoes the unsaved steps, which in a short job can be all of them.
    ratio += handover_count
    return ratio if plan.max_staleness_steps < 4 and plan.replica_count > 3 else min(ratio, 3)


class Checkers:
    def __init__(self, cluster):
        self._cluster, self._plan = cluster, cluster.plan
        self.histories = [History() for _ in range(cluster.plan.stage_count)]
        self.durability = DurabilityChecker(cluster, self.histories)
        self.feedback = FeedbackChecker(cluster, self.histories)
        self.pushback = PushbackChecker(cluster, self.histories)
        self.consistency = ConsistencyChecker(cluster, self.histories)
        self.forward_counts = Counter()  # by stage
        self.progressed_at = 0.0
        self.is_failure_free = False
        self._complete_count = 0

    def count_forward(self, stage, ids):
        self.forward_counts[stage] += 1

    def check_step(self, state):
        check_staleness(self._plan, state)
        self.durability.check_step(state)
        if self._plan.rule == "backprop" and state.updates:
            start = (state.step - 1) * self._plan.batches_per_step
            expected = list(range(start, min(start + self._plan.batches_per_step, self._plan.batch_count)))
            if (batches := sorted(get_batch(self._plan, term.ids) for term in state.updates)) != expected:
                raise Violation("P1", f"backprop step {state.step} applied {batches}, expected {expected}")
            self._check_backprop_versions(state)

    def _check_backprop_versions(self, state):
        """No gradient comes from older weights. Only a replay after a failure or handover can use newer ones."""
        steps = {term_state.step for term in state.updates for term_state in term.lineage or [term.state]}
        is_exact = self.is_failure_free and all(head.term == 1 for head in self._cluster.heads.values())
        if min(steps) < state.step - 1 or (is_exact and max(steps) > state.step - 1):
            raise Violation("P1", f"backprop step {state.step} used gradients of the weights of steps {steps}")

    def check_head(self, stage, previous_head, head):
        parent = previous_head.commit if previous_head else None
        if previous_head and (head.term < previous_head.term or (parent and not head.commit)):
            raise Violation("P1", f"the head of stage {stage} went back from term {previous_head.term}")
        if head.commit == parent:
            return
        states, records = self.durability.check_commit(stage, parent, head.commit)
        self.feedback.check_commit(stage, head.commit, states, records)
        if head.pins != previous_head.pins:
            self.consistency.check_pin(stage, head)
        if states:
            self.progressed_at = self._cluster.scheduler.now
        if stage == 0 and len(complete := set(decode_ids(head.commit.state.complete))) != self._complete_count:
            self._complete_count, self.progressed_at = len(complete), self._cluster.scheduler.now
            # After a restore, a stage's history is unknown until its first commit.
            if not self._cluster.checkpoint or all(history.newest for history in self.histories):
                self.durability.check_complete(complete)
                self.feedback.check_complete(complete)

    def check_finished(self):
        batches = set(range(self._plan.batch_count))
        self.durability.check_complete(batches)
        self.feedback.check_complete(batches)
        self.consistency.check_finished()

    def find_leak(self):
        """Describe what a process still holds for a finished job, or return None."""
        for process in self._cluster.get_processes():
            report = process.node.replica.create_report()
            held = (process.model.usage.stash_count, report.buffer_bytes, report.inbox_batches, report.outbox_batches)
            if any(held):
                return f"{process.address} holds (stashes, buffer bytes, inbox, outbox) = {held}"
            if (exchange := process.node.replica.leader.exchange) and exchange.count_slices():
                return f"{process.address} holds {exchange.count_slices()} slices of terms"
        return None

    def check_repeated_work(self, max_term):
        handover_count = 0  # at this stage or an earlier one
        for stage, head in sorted(self._cluster.heads.items()):
            if head.term > max_term:
                raise Violation("replay", f"stage {stage} reached term {head.term} without a failure")
            handover_count += head.term - 1
            if self.forward_counts[stage] > get_max_forward_ratio(self._plan, handover_count) * self._plan.batch_count:
                counts = f"{self.forward_counts[stage]} forward passes for {self._plan.batch_count} batches"
                raise Violation("replay", f"stage {stage} ran {counts}")
