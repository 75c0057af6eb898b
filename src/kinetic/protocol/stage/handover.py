"""Passes a stage to another leader without a rollback.

The leader makes no further step, and sends its successor a `Transfer` and its state. The successor raises the term by
compare-and-swap as in an election, steps on from that state, and commits it at once. The state descends from every
commit of the previous term, and comes with the step records that those lack, so the saved versions still form one
chain. If the successor fails first, an election rolls the stage back to its saved version.

A leader transfers only its own term's unsaved steps, and no unsaved pin. So steps are saved however often terms change.
Large stages, those under `backprop` and exiting leaders save their steps first, and the successor loads them.
So does a leader whose transfer has waited behind a long step, since either process may have begun to exit meanwhile.
"""

import math
from collections.abc import Callable

from kinetic.interfaces import Tensors
from kinetic.protocol.context import Alarm, Context, NullLink, ignore_event
from kinetic.protocol.messages import Handover, Redirect, Transfer
from kinetic.protocol.records import StageState
from kinetic.protocol.stage.followers import Follower, Followers
from kinetic.protocol.standby.pool import StandbyPool
from kinetic.protocol.version_format import encode_version

_DIRECT_WEIGHTS_BYTES_MAX = 16 << 20  # a state is several times as large, and both ends hold a copy of it
_WEIGHTS_BYTES_PER_SECOND = 20e6  # at which the state of that many bytes of weights crosses a network
# Each follower opens two links after a handover. Beyond a few, their TLS handshakes delay the successor's first step.
_FREE_FOLLOWER_COUNT, _FOLLOWER_SECONDS = 8, 0.01
# A standby that only leads costs little, so it waits for this many times that delay. The second applies once standbys
# have replaced most of a large stage, whose next such lag then needs no handover.
_RETURN_COST_RATIO, _LARGE_RETURN_COST_RATIO = 10, 100
_VERDICT_SECONDS = 0.064  # within which the first of the replicas that slow down together report it
_JOIN_TIMEOUTS, _START_TIMEOUTS = 2, 8  # without a handover after each join, in that first part of a term
_NOISY_TIMEOUTS = 2  # for which a leader that is only noisy keeps its term
_STALL_SHARE_STEP = 0.02  # smaller differences between successors are noise
_OVERLOAD_TIMEOUTS, _OVERLOAD_COUNT_MAX = 8, 7  # a leader that is slow this soon may be overloaded by its role
_OVERLOAD_SLOWDOWN_MAX = 3.5  # a leader that is slower than this has lag of another cause
# A state that takes longer to copy gives each term a grace period, of this many times that duration or more.
_SMALL_STATE_SECONDS, _GRACE_COST_RATIO = 0.1, 2
_DETECTION_SECONDS = 0.03  # for which a leader has been slow when it learns of it


class HandoverCoordinator:
    def __init__(
        self, context: Context, followers: Followers, standbys: StandbyPool, on_transfer: Callable[[], None]
    ) -> None:
        self._context, self._followers, self._standbys, self._on_transfer = context, followers, standbys, on_transfer
        self.is_leaving = False  # the leader makes no further step
        self.is_exiting = self.is_transferring = self.is_closed = False
        self.is_elected = True  # the term began without a transfer
        self.successor: Follower | None = None
        self.suspended_until = -math.inf
        self.overload_count = 0  # the previous leaders in a row that had to hand over soon after their start
        self._started_at, self._has_replaced_stage = context.host.now, False
        self._grace_seconds = 0.0  # from `_started_at`, in which this leader's lag does not count
        self.setup_seconds = 0.0  # that this leader took to create its optimizer
        self._alarm, self._due_at = Alarm(context.host), math.inf  # the end of the wait for a candidate
        self._slow_since = self._offered_at = math.inf  # after an offer, a follower may have taken over

    @property
    def is_overdue(self) -> bool:
        return self._context.host.now - self._offered_at > self._context.plan.failure_timeout_seconds

    def has_wait_ended(self) -> bool:
        """Return whether `update_successor` is due before the next tick. If not, wake the node once it is."""
        return self._due_at < math.inf and self._alarm.wake_by(self._due_at)

    def update_successor(self, weights_bytes: int, copy_seconds: float) -> None:
        """Set `successor` once this leader has been slow for as long as a handover takes."""
        if self.is_leaving or self._context.host.now < self.suspended_until:
            return
        standby_count = sum(item.report.member.is_standby for item in self._followers.members)
        self._has_replaced_stage |= self._context.is_large and 2 * standby_count > self._context.replica_count
        now, successor = self._context.host.now, self._find_successor()
        state_seconds = max(weights_bytes / _WEIGHTS_BYTES_PER_SECOND, copy_seconds)
        self._grace_seconds = self._compute_grace_seconds(state_seconds)
        if successor and now - self._started_at < self._grace_seconds and self._is_overloaded():
            successor = None
        self._slow_since = min(self._slow_since, now) if successor else math.inf
        setup_seconds = min(self.setup_seconds, self._context.plan.failure_timeout_seconds)
        cost_seconds = setup_seconds + state_seconds
        cost_seconds += self._estimate_further_wait(successor) if successor else 0.0
        self.successor = successor if now - self._slow_since >= cost_seconds - _DETECTION_SECONDS else None
        is_awaited = successor is not None and successor.is_candidate and not self.successor
        self._due_at = self._slow_since + cost_seconds - _DETECTION_SECONDS if is_awaited else math.inf
        # Under `backprop` the successor may have to recompute the saved version.
        must_save = self._context.plan.rule == "backprop" or weights_bytes > _DIRECT_WEIGHTS_BYTES_MAX
        self.is_leaving = self.successor is not None and must_save

    def record_new_follower(self) -> None:
        """While a large job starts, each join shifts the tables, and the new links make many processes slow."""
        now, timeout_seconds = self._context.host.now, self._context.plan.failure_timeout_seconds
        if self._context.is_large and self.is_elected and now - self._started_at < _START_TIMEOUTS * timeout_seconds:
            self.suspended_until = max(self.suspended_until, now + _JOIN_TIMEOUTS * timeout_seconds)

    def count_overloaded_leaders(self) -> int:
        """Return the successor's `overload_count`."""
        early_seconds = self._grace_seconds + _OVERLOAD_TIMEOUTS * self._context.plan.failure_timeout_seconds
        is_early = self._slow_since - self._started_at < early_seconds
        return min(self.overload_count + 1, _OVERLOAD_COUNT_MAX) if is_early and self._is_overloaded() else 0

    def transfer_term(
        self, transfer: Transfer, state: StageState, dump_state: Callable[[], Tensors], save_state: Callable[[], None]
    ) -> None:
        """End the term once the queued steps have run, or call `save_state`. If `is_leaving`, they are saved."""
        host, successor, is_saved = self._context.host, self.successor, self.is_leaving
        assert successor
        self.is_leaving = self.is_transferring = True
        deadline = host.now + self._context.plan.heartbeat_seconds

        def send_transfer(data: bytes) -> None:
            if self.is_closed:
                return
            has_successor = self.successor is successor and not successor.report.load.is_leaving
            if not is_saved and (self.is_exiting or not has_successor or host.now > deadline):
                self.successor, self.is_transferring = successor if has_successor else None, False
                self.is_leaving = self.is_exiting or has_successor
                save_state()
                return
            host.log_event(f"handing over to {successor.report.member.address} at step {state.step}")
            followers = self._standbys.list_followers()
            if self._context.is_large:  # A slow process needs tens of milliseconds for that many messages.
                followers.sort(key=lambda item: item is not successor)
            for follower in followers:
                link, follower.link = follower.link, NullLink()  # The receiver closes it, or a message might be lost.
                link.on_message = link.on_close = ignore_event
                link.send(Handover(transfer, data) if follower is successor else Redirect(successor.report.member))
            self._on_transfer()

        label = "transfer", self._context.stage, state.step
        host.run_step(lambda: b"" if is_saved else encode_version(state, dump_state()), send_transfer, label)

    def offer_term(self) -> None:
        """Ask a follower to take over from this exiting leader. Every step must be saved."""
        self.successor = self.successor or self._select_successor()
        if self.successor:
            self.successor.link.send(Handover())
        self._offered_at = min(self._offered_at, self._context.host.now)

    def remove_follower(self, follower: Follower) -> bool:
        """Return whether `follower` has left to take over."""
        if follower is self.successor and self._offered_at == math.inf:
            self.successor, self.is_leaving = None, self.is_exiting or self.is_transferring
        return follower is self.successor

    def _select_successor(self) -> Follower | None:
        """A slow replica prefers a standby, since the stage's other replicas often turn out to be slow too."""
        prefers_standby = not (self._context.member.is_standby or self.is_exiting)
        return max(
            (item for item in self._followers.list_others() if item.report.member.can_lead and item.has_joined),
            key=lambda item: (
                _is_fit(item),
                item.is_present and not item.report.load.is_leaving,
                not item.is_noisy,
                item.report.member.is_standby == prefers_standby,
                item.is_candidate,
                -round(item.report.long_stall_share / _STALL_SHARE_STEP),
                item.report.time_share,
                item.report.capacity,
            ),
            default=None,
        )

    def _find_own_follower(self) -> Follower | None:
        return next((item for item in self._followers.members if item.report.member == self._context.member), None)

    def _find_successor(self) -> Follower | None:
        if not (own := self._find_own_follower()):
            return None
        is_unfit = own.is_slow or own.is_retired or own.is_noisy or self._context.host.detector.is_input_blocked
        best = self._select_successor() if is_unfit else None
        return best if best and _is_fit(best) and not (best.is_noisy and _is_fit(own)) else None

    def _is_overloaded(self) -> bool:
        """Return whether this leader is unfit in a way that its role may have caused."""
        own = self._find_own_follower()
        return own is not None and not own.is_retired and (own.is_slow or own.is_noisy)

    def _compute_grace_seconds(self, state_seconds: float) -> float:
        """Loading and committing a large state make any leader slow, however severe that lag seems."""
        if state_seconds <= _SMALL_STATE_SECONDS or self._context.host.detector.is_input_blocked:
            return 0.0
        return state_seconds * (_GRACE_COST_RATIO << self.overload_count)

    def _has_severe_lag(self) -> bool:
        return self._context.host.detector.slowdown > _OVERLOAD_SLOWDOWN_MAX

    def _estimate_further_wait(self, successor: Follower) -> float:
        seconds = _FOLLOWER_SECONDS * max(0, len(self._standbys.list_followers()) - _FREE_FOLLOWER_COUNT)
        if not (own := self._find_own_follower()):
            return seconds
        if own.is_retired and own.report.member.is_standby and not own.is_slow:
            return seconds * (_LARGE_RETURN_COST_RATIO if self._has_replaced_stage else _RETURN_COST_RATIO)
        if successor.is_candidate:  # Only the verdict of one of the stage's own replicas may still be missing.
            has_standby = successor.report.member.is_standby or own.report.member.is_standby
            seconds = 0.0 if has_standby else min(seconds, _VERDICT_SECONDS)
        if own.is_retired or (successor.is_candidate and self._has_severe_lag()):
            return seconds
        timeout_count = (1 << max(0, self.overload_count - 1)) - 1
        timeout_count += _NOISY_TIMEOUTS * (own.is_noisy and not own.is_slow)
        return seconds + timeout_count * self._context.plan.failure_timeout_seconds


def _is_fit(follower: Follower) -> bool:
    return follower.is_present and not (follower.is_slow or follower.is_retired or follower.report.load.is_leaving)
