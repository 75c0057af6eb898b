"""The nodes of one process: that of its own stage, which a spare lacks, and its standbys of other stages."""

import math
from contextlib import suppress

from kinetic.protocol.host import Link
from kinetic.protocol.messages import Message
from kinetic.protocol.node import Node
from kinetic.protocol.procedures import Procedure, StepError
from kinetic.protocol.records import Control
from kinetic.protocol.recovery.verification import verify_store_after_gap
from kinetic.protocol.standby.builder import StandbyBuilder
from kinetic.protocol.standby.pool import OFFERED_SHARE_MIN

_OWN_SHARE_MIN = 0.1
# Lag that moves is found before its previous standbys have left. The least busy process must lead the next stage too.
_IGNORED_LOAD = 0.5
_DISPLACED_SHARE = 0.5  # of a standby's work; the rest fills the time in which the own stage waits for weights
_LENT_LOAD_MIN = 0.25  # in replicas; from this standby work on, a process of a large stage is lent
# A process that keeps becoming slow while its standbys work may be overloaded by them, so it withholds its time.
_OVERLOAD_HALF_LIFE_TIMEOUTS, _WITHHELD_TIMEOUTS_MAX = 16, 64
_UTILIZATION_TIMEOUTS = 8  # the time constant with which the peak of the utilization is forgotten
_UTILIZATION_STEP = 0.1  # each change of it costs a report of every standby


class NodeGroup:
    """The host calls `handle_tick` every `Plan.tick_seconds`, and `advance` after each event or group of events."""

    def __init__(self, first_node: Node, builder: StandbyBuilder, epoch: int) -> None:
        self._plan, self._host, self._builder = first_node.context.plan, first_node.context.host, builder
        self.home = None if first_node.context.member.is_standby else first_node
        self.nodes: list[Node] = []
        self._queue: list[Node] = []  # the nodes, from the one that has waited longest for a pass
        self._ticked_at: dict[int, float] = {}  # by stage
        self._is_exiting = self._was_slow = False
        # Of the own stage's work. Until it is measured, the last stage counts as half as busy as the others.
        self._utilization = self._peak_utilization = 1.0 if self._plan.has_predictor(first_node.context.stage) else 0.5
        self._measured_after = self._overloaded_at = self._withheld_until = self._host.now
        self._overload_count = 0.0  # decaying
        self._epoch = epoch
        self._verification: Procedure | None = None
        self._host.continuity.record_contact(self._host.now)
        builder.on_built = self._start_standby
        self._add_node(first_node)

    @property
    def has_standby_work(self) -> bool:
        """Whether a standby is being built, has batches or leads."""
        is_building = self._builder.building_since < math.inf
        return is_building or any(node.leader or node.batch_share for node in self.nodes if node is not self.home)

    def get_control(self) -> Control:
        """Return a control record that ends the job, if any node has read one. Standbys may be the only leaders."""
        controls = [node.get_control() for node in self.nodes]
        return next((control for control in controls if control.is_stopped or control.failure), controls[0])

    def list_working_nodes(self) -> list[Node]:
        return [node for node in self.nodes if node is self.home or node.leader or not node.replica.is_idle]

    def accept_link(self, link: Link, message: Message) -> None:
        stage = getattr(message, "stage", None)
        if node := next((node for node in self.nodes if node.context.stage == stage), None):
            node.accept_link(link, message)
        else:
            link.close()

    def handle_tick(self) -> None:
        """An idle standby has only its report to send, so it gets one tick a heartbeat."""
        now, period_seconds = self._host.now, self._plan.heartbeat_seconds
        self._host.continuity.record_tick(now)
        if self._host.continuity.needs_verification and not (self._verification and self._verification.is_running):
            self._verification = Procedure(self._verify_store())
        self._builder.handle_tick()
        self._measure_utilization()
        self._update_time_shares()
        for node in self.nodes:
            node.replica.blocked_at = self._builder.building_since
            is_due = now - self._ticked_at.get(node.context.stage, -math.inf) >= period_seconds
            if is_due or not node.is_idle or node.is_leader_silent:
                self._ticked_at[node.context.stage] = now
                node.handle_tick()

    def advance(self, *, can_start_pass: bool = True) -> None:
        """The nodes take turns, one pass at a time, so that none measures another's passes as its own."""
        if self._was_slow != self._host.detector.is_slow:
            self._was_slow = not self._was_slow
            if self._was_slow and self.has_standby_work:
                self._record_overload()
            for node in self.nodes:
                node.send_due_report()
                node.replica.handle_verdict()
        can_start_pass &= self._builder.building_since == math.inf
        for node in [node for node in self._queue if not node.is_idle]:
            running_node = self._queue[-1]
            can_start = can_start_pass and (node is running_node or not running_node.replica.is_busy)
            node.advance(can_start_pass=can_start)
            if node is not running_node and node.replica.is_busy:
                self._queue.remove(node)
                self._queue.append(node)

    def prepare_exit(self) -> bool:
        """Take no further term. Return whether the process has no unsaved steps, so that it may exit."""
        self._is_exiting = True
        self._builder.cancel_builds()
        return all([node.prepare_exit() for node in self.nodes])  # noqa: C419 (each must be called)

    def check_invariants(self) -> None:
        for node in self.nodes:
            node.check_invariants()

    async def _verify_store(self) -> None:
        """Leaders inspect the disks first, and the earlier stages before the later ones."""
        node = next((node for node in self.nodes if node.leader), self.nodes[0])
        stage, member, gap_count = node.context.stage, node.context.member, self._host.continuity.gap_count
        rank = stage if node.leader else stage + 2 + max(0, member.slot)
        with suppress(StepError):
            await verify_store_after_gap(self._plan, self._host, self._epoch, stage, rank)
            self._host.continuity.record_verification(gap_count)

    def _add_node(self, node: Node) -> None:
        self.nodes.append(node)
        self._queue.insert(0, node)
        node.on_share_change = self._update_time_shares
        self._update_time_shares()

    def _start_standby(self, node: Node) -> None:
        if not self._is_exiting:
            self._add_node(node)
            node.handle_tick()

    def _record_overload(self) -> None:
        """The first time costs nothing, since lag may have other causes. Each further one doubles the pause."""
        now, timeout_seconds = self._host.now, self._plan.failure_timeout_seconds
        count = self._overload_count * 0.5 ** (
            (now - self._overloaded_at) / (_OVERLOAD_HALF_LIFE_TIMEOUTS * timeout_seconds)
        )
        self._withheld_until = now + timeout_seconds * min(2**count - 1, _WITHHELD_TIMEOUTS_MAX)
        self._overload_count, self._overloaded_at = count + 1, now
        self._update_time_shares()

    def _measure_utilization(self) -> None:
        """The peak counts, since lag elsewhere lowers the utilization just when a standby is needed."""
        plan, now = self._plan, self._host.now
        if self.has_standby_work:  # The next samples of the load still include it.
            self._measured_after = now + 2 * plan.heartbeat_seconds
        elif now > self._measured_after and (utilization := self._host.load.utilization):
            retention = 1 - plan.tick_seconds / (_UTILIZATION_TIMEOUTS * plan.failure_timeout_seconds)
            self._peak_utilization = max(utilization, retention * self._peak_utilization)
            if abs(self._peak_utilization - self._utilization) > _UTILIZATION_STEP:
                self._utilization = self._peak_utilization

    def _update_time_shares(self) -> None:
        """A standby offers the time that the own stage's other replicas can make up for, less other standbys' part."""
        replica_count = self.nodes[0].context.replica_count
        standbys = [node for node in self.nodes if node is not self.home]
        offered_share = replica_count / (replica_count + self._utilization) if self.home else 1.0
        loads = [min(1.0, node.context.replica_count * node.batch_share) for node in standbys]  # in replicas
        total_load = sum(loads)
        share_max = OFFERED_SHARE_MIN / 2 if self._host.now < self._withheld_until else 1.0
        ignored_load = _IGNORED_LOAD if self.home and replica_count == 1 else 0.0
        for node, load in zip(standbys, loads, strict=True):
            other_load = max(0.0, total_load - load - ignored_load)
            node.set_time_share(round(min(share_max, offered_share / (1 + other_load)), 2))
        if self.home:
            own_share = 1 - _DISPLACED_SHARE * offered_share * total_load
            if self.home.context.is_large and total_load >= _LENT_LOAD_MIN:
                # Each stage hosts an equal part of a slow stage's standbys, so this share loads all processes equally.
                own_share = 1 / self._plan.stage_count
            self.home.set_time_share(round(max(_OWN_SHARE_MIN, own_share), 2))
