"""The first stage's leader deals out each step's batches, and places checkpoint cuts.

A cut follows the first step that this leader has not issued, and that step's batches announce it. A stage pins a cut
only if it has applied exactly the batches below it, so the pins of one cut are consistent whoever placed it. A stage
that an earlier leader has already taken past the cut misses it, and the exporter then requests another.
"""

from msgspec.structs import replace
from pyroaring import BitMap

from kinetic.protocol.ledger import decode_ids, encode_ids
from kinetic.protocol.messages import Assign
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import StageState
from kinetic.protocol.routing import Routing
from kinetic.protocol.stage.followers import Follower
from kinetic.protocol.stage.stepper import Stepper


class Allocator:
    def __init__(self, plan: Plan, state: StageState, stepper: Stepper, pinned_cuts: list[int]) -> None:
        self._plan, self._stepper = plan, stepper
        self.complete = decode_ids(state.complete)
        self._issue_limit = 0
        self._has_orphans = False  # some batch below the limit may have no holder
        self._served_request = self._cut_request = state.checkpoint_request
        self._cut = 0
        self._announced_cuts = pinned_cuts  # later stages may not have reached them, so replays announce them again

    def add_complete(self, follower: Follower, batches: BitMap) -> None:
        self.complete |= batches
        follower.held -= self.complete

    def take_back_batches(self, follower: Follower, batches: BitMap | None = None) -> None:
        """Assign `batches` again, or else all that the follower holds."""
        count = len(follower.held)
        follower.held = BitMap() if batches is None else follower.held - batches
        self._has_orphans |= len(follower.held) < count

    def place_cut(self, request: int, followers: list[Follower]) -> None:
        stepper = self._stepper
        if request > self._served_request and not stepper.cuts:
            newest_batch = max(self._issue_limit - 1, 0, *(item.held.max() for item in followers if item.held))
            step = max(stepper.step_limit, newest_batch // self._plan.batches_per_step + 1)
            self._cut, self._cut_request = self._plan.get_step_end(step), request
            stepper.add_cut(self._cut)
            self._announced_cuts = [*self._announced_cuts[-2:], self._cut]

    def assign_batches(self, followers: list[Follower], routing: Routing) -> None:
        """With many followers, each message covers a window of steps."""
        plan, step = self._plan, self._stepper.step_limit - 1 + self._plan.has_overlap
        is_due = plan.get_step_end(step) > self._issue_limit
        if not (is_due or self._has_orphans):
            return
        holders = {follower.report.member.address: follower for follower in followers if follower.is_present}
        if not holders:
            return
        step += plan.window_steps - 1 if plan.reduction == "tree" else 0
        limit = plan.get_step_end(step) if is_due else self._issue_limit
        batches = BitMap(range(0 if self._has_orphans else self._issue_limit, limit)) - self.complete
        self._issue_limit, self._has_orphans = limit, False
        for follower in followers:
            batches -= follower.held
        assigned: dict[Follower, list[int]] = {}
        for batch in batches:
            holder = holders.get(routing.select_replica(batch)[0]) or next(iter(holders.values()))
            assigned.setdefault(holder, []).append(batch)
        for holder, share in assigned.items():
            holder.held.update(share)
            holder.link.send(Assign(share, self._announced_cuts))

    def update_state(self, state: StageState) -> StageState:
        if self._cut and state.pinned_cut == self._cut:
            self._served_request = self._cut_request
        return replace(state, complete=encode_ids(self.complete), checkpoint_request=self._served_request)
