"""The first stage's leader deals out each step's batches, and places checkpoint cuts.

A cut follows the first step that this leader has not issued, and that step's batches announce it. A stage pins a cut
only if it has applied exactly the batches below it, so the pins of one cut are consistent whoever placed it. A stage
that an earlier leader has already taken past the cut misses it, and the exporter then requests another.

A lagging stage would reach such a cut only after its whole backlog. So while there is one, the leader also places
*advance cuts* without a request, and serves a request with the first of them that the last stage has not reached.

Under `backprop` it places a cut in every commit period, and issues only the steps whose weights every stage can keep
until a later cut is common; see `recomputation`.
"""

import math
from collections.abc import Iterable, Sequence

from msgspec.structs import replace
from pyroaring import BitMap

from kinetic.protocol.context import Context
from kinetic.protocol.ledger import Ledger, encode_ids
from kinetic.protocol.messages import AllocatorState, Assign, Kind
from kinetic.protocol.plan import ADVANCE_CUT_STEPS_MIN
from kinetic.protocol.records import CommitRecord, Control, StageState
from kinetic.protocol.routing import Routing
from kinetic.protocol.stage.followers import Follower
from kinetic.protocol.stage.stepper import Stepper

_GROWTH_CUT_RATIO = 3  # the cuts that a backlog gets while it grows, over those that it has once it is steady
_HELD_CUT_TIMEOUTS = 4  # in failure timeouts; see `release_overdue_cut`


class Allocator:
    def __init__(self, context: Context, state: StageState, stepper: Stepper, pinned_cuts: list[int]) -> None:
        self._context, self._plan, self._stepper = context, context.plan, stepper
        self.complete = Ledger(state.complete)
        self._issue_limit, self._saved_count = 0, len(Ledger(state.applied))
        self._common_cut = self._history_limit = self._missed_cut = 0  # under `backprop`
        self._has_orphans = False  # some batch below the limit may have no holder
        self._served_request = self._cut_request = state.checkpoint_request
        self._served_cut = (state.requested_cut or state.pinned_cut) if state.checkpoint_request else 0
        self._cut = 0  # placed for `_cut_request`
        self._request = self._rejected_cut = 0  # the newest in the control record
        self._advance_cut_at = self._periodic_cut_at = -math.inf
        self._held_cut, self._held_since = 0, math.inf  # under `delayed`, reached or discarded here, and not complete
        self._announced_cuts = pinned_cuts  # later stages may not have reached them, so replays announce them again

    def dump_state(self, now: float) -> AllocatorState:
        return AllocatorState(
            self._announced_cuts, self._cut, self._cut_request, self._held_cut, now - self._held_since
        )

    def load_state(self, state: AllocatorState, now: float) -> None:
        self._announced_cuts, self._cut, self._cut_request = state.announced_cuts, state.cut, state.cut_request
        self._held_cut, self._held_since = state.held_cut, now - state.held_seconds

    def add_complete(self, follower: Follower, batches: BitMap) -> None:
        self.complete |= batches
        follower.held = self.complete.select_missing(follower.held)

    def take_back_batches(self, follower: Follower, batches: BitMap | None = None) -> None:
        """Assign `batches` again, or else all that the follower holds."""
        count = len(follower.held)
        follower.held = BitMap() if batches is None else follower.held - batches
        self._has_orphans |= len(follower.held) < count

    def take_back_late_batches(self, followers: list[Follower], routing: Routing) -> None:
        for follower in followers:
            if follower.report.member.address in routing.overdue:
                self.take_back_batches(follower)
            elif follower.report.member.address in routing.stalled:
                self.take_back_batches(follower, self._stepper.accepted[Kind.UPDATE].select_missing(follower.held))

    def place_cut(self, control: Control, followers: list[Follower], pinned_cuts: list[int], *, can_save: bool) -> bool:
        """Return whether one of `pinned_cuts` serves a new request instead, which the next commit records."""
        self._request, self._rejected_cut = control.checkpoint_request, control.rejected_cut
        if self._find_advance_cut(pinned_cuts):
            return True
        if can_save and self._request > self._served_request and not self._stepper.cuts:
            self._cut, self._cut_request = self.announce_cut(followers, pinned_cuts), self._request
        return False

    def release_overdue_cut(self, now: float, records: Iterable[CommitRecord]) -> bool:
        """Under `delayed`, stop waiting for a cut that does not complete, and let the exporter request another.

        After a change of any stage's leader, that stage may have passed the cut's step. It then applies the late
        batches only with the next step. Return whether a cut is overdue, so that `records` needs every stage's.
        """
        cut = next((cut for cut in self._announced_cuts if not self.complete.contains_prefix(cut)), 0)
        if cut != self._held_cut or cut in self._stepper.cuts:
            self._held_cut, self._held_since = cut, now
        is_overdue = cut > 0 and now - self._held_since > _HELD_CUT_TIMEOUTS * self._plan.failure_timeout_seconds
        if is_overdue and any(record.term > 1 for record in records):
            self._announced_cuts = [other for other in self._announced_cuts if other != cut]
        return is_overdue

    def place_advance_cut(
        self, followers: list[Follower], pinned_cuts: list[int], now: float, period_seconds: float
    ) -> None:
        """Place a cut if a backlog needs one, but on average at most one in `period_seconds`."""
        plan, stepper = self._plan, self._stepper
        lead_steps = stepper.staleness_steps
        if not self._has_backlog():
            return
        if stepper.cuts or now - self._advance_cut_at < period_seconds or stepper.step_limit + 1 >= plan.step_count:
            return
        gap_steps = (len(stepper.applied) - stepper.pinned_cut) // plan.batches_per_step
        gap_steps_min = max(ADVANCE_CUT_STEPS_MIN, _GROWTH_CUT_RATIO * lead_steps // plan.advance_pin_count)
        if gap_steps >= gap_steps_min and len(self._list_unreached_cuts(pinned_cuts)) < plan.advance_pin_count:
            self._advance_cut_at = (
                max(self._advance_cut_at, now - plan.advance_pin_count * period_seconds) + period_seconds
            )
            self.announce_cut(followers, pinned_cuts)

    def set_common_cut(self, cut: int) -> bool:
        """Return whether further batches are complete."""
        count, self._common_cut = len(self.complete), cut
        self.complete.add_prefix(cut)
        return len(self.complete) > count

    def update_history_limit(self, records: Sequence[CommitRecord]) -> None:
        """`records` has every stage's. A stage that has missed the newest cut needs another to free its history."""
        self._history_limit = min(record.history_limit for record in records)
        if any(record.has_missed_cut(self._get_newest_cut()) for record in records):
            self._missed_cut = self._get_newest_cut()

    def place_periodic_cut(
        self, followers: list[Follower], pinned_cuts: list[int], now: float, period_seconds: float
    ) -> None:
        """Once the previous cut is common or missed, place one each period, or when half of the history is full."""
        if self._get_newest_cut() > max(self._common_cut, self._missed_cut) or self._stepper.is_finished:
            return
        if self._history_limit < self._common_cut:  # A stage still exceeds its limit, and each cut would add to that.
            return
        is_half_full = 2 * self._issue_limit >= self._common_cut + self._history_limit
        if is_half_full or now - self._periodic_cut_at >= period_seconds:
            self._periodic_cut_at = now
            self.announce_cut(followers, pinned_cuts)

    def announce_cut(self, followers: list[Follower], pinned_cuts: list[int]) -> int:
        newest_batch = max(self._issue_limit - 1, 0, *(item.held.max() for item in followers if item.held))
        cut = self._plan.get_step_end(max(self._stepper.step_limit, newest_batch // self._plan.batches_per_step + 1))
        self._stepper.add_cut(cut)
        self._announced_cuts = sorted({*pinned_cuts, *self._announced_cuts[-2:], cut})
        return cut

    def assign_batches(self, followers: list[Follower], routing: Routing) -> None:
        """With many followers, each message covers a window of steps."""
        plan, step = self._plan, self._stepper.step_limit - 1 + (self._plan.has_overlap or self._plan.reads_ahead)
        end = plan.batch_count
        if plan.rule == "delayed":  # the sums of later steps could overtake a cut's at another stage
            end = min([end, *(cut for cut in self._announced_cuts if not self.complete.contains_prefix(cut))])
        elif plan.rule == "backprop":  # the steps that this stage has saved may be incomplete at another
            end = min(end, max(self._history_limit, self._get_newest_cut(), self._saved_count))
        is_due = min(plan.get_step_end(step), end) > self._issue_limit
        if not (is_due or self._has_orphans):
            return
        holders = {follower.report.member.address: follower for follower in followers if follower.is_present}
        if not holders:
            return
        step += plan.window_steps - 1 if self._context.has_relays else 0
        limit = min(plan.get_step_end(step), end) if is_due else self._issue_limit
        start = max(self.complete.prefix_count, 0 if self._has_orphans else self._issue_limit)
        batches = self.complete.select_missing(BitMap(range(start, limit)))
        self._issue_limit, self._has_orphans = limit, False
        for follower in followers:
            batches -= follower.held
        assigned: dict[Follower, list[int]] = {}
        for batch in batches:
            holder = holders.get(routing.select_replica(batch)[0]) or next(iter(holders.values()))
            assigned.setdefault(holder, []).append(batch)
        for holder, share in assigned.items():
            holder.held.update(share)
            cuts = [cut for cut in self._announced_cuts if cut + plan.batches_per_step > share[0]]
            holder.link.send(Assign(share, cuts))

    def update_state(self, state: StageState, pinned_cuts: list[int]) -> StageState:
        """`pinned_cuts` are those of the commit record to which `state` will be added."""
        if self._cut and state.pinned_cut == self._cut and self._cut_request > self._served_request:
            self._served_request, self._served_cut = self._cut_request, self._cut
        elif cut := self._find_advance_cut(pinned_cuts):
            self._served_request, self._served_cut = self._request, cut
        state = replace(state, checkpoint_request=self._served_request, requested_cut=self._served_cut)
        return replace(state, complete=encode_ids(self.complete))

    def _has_backlog(self) -> bool:
        plan = self._plan
        lead_steps_min = ADVANCE_CUT_STEPS_MIN + plan.round_trip_steps + plan.window_steps * plan.stage_count
        return plan.has_predictor(0) and self._stepper.staleness_steps >= lead_steps_min

    def _get_newest_cut(self) -> int:
        return max(self._announced_cuts, default=0)

    def _list_unreached_cuts(self, pinned_cuts: list[int]) -> list[int]:
        fed_back = self._stepper.accepted[Kind.FEEDBACK]
        cuts = pinned_cuts if self._plan.has_predictor(0) else []
        return [cut for cut in cuts if not fed_back or cut > fed_back.max()]

    def _find_advance_cut(self, pinned_cuts: list[int]) -> int | None:
        """Return the pinned cut that can serve a new request. In a backlog, one is reused until it is rejected."""
        if self._request <= self._served_request:
            return None
        cut_min = max(self._served_cut + (not self._has_backlog()), self._rejected_cut + 1)
        return next((cut for cut in self._list_unreached_cuts(pinned_cuts) if cut >= cut_min), None)
