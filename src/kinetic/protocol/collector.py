"""The leader's half of tree and sharded reduction: decides which contributions are summed, and collects the sums.

A group's member sends its terms to the owners, and to the leader an *offer*: the contribution without its terms. The
leader refuses an offer as it would a whole contribution, so a repeated id spoils no sum. Once the offers fill a step,
it starts a *round* for each group, in which every owner sums its slices of the same offers.

An offer is in no ledger until its round is complete. The joined sum then goes to the `Stepper` as one contribution, so
P1 to P3 rest on the same checks as without owners. If a round fails, its offers are settled as refused, and their
replicas recompute them. The replica that is to blame leaves its group. Rounds overlap, and no step waits for one.
"""

import itertools
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from msgspec.structs import replace

from kinetic.interfaces import TermReducer
from kinetic.protocol.context import Context, StallTimer
from kinetic.protocol.followers import Followers
from kinetic.protocol.invariants import require_equal
from kinetic.protocol.messages import Contribution, SumReply, SumRequest, Sync
from kinetic.protocol.reduction_groups import ReductionGroups
from kinetic.protocol.stepper import Stepper


@dataclass(slots=True)
class _Round:
    is_feedback: bool
    owners: list[str]
    started_at: float  # of its timeout: the first offer, then the request, then any sum of an earlier round
    offers: list[tuple[str, Contribution]] = field(default_factory=list)  # with the sender's address
    sums: dict[str, bytes] = field(default_factory=dict)  # by owner

    def count_updates(self) -> int:
        return 0 if self.is_feedback else sum(len(offer.batches) for _, offer in self.offers)


class Collector:
    def __init__(
        self,
        context: Context,
        term: int,
        followers: Followers,
        stepper: Stepper,
        reducer: TermReducer,
        send_sync: Callable[[Iterable[str]], None],
    ) -> None:
        self._context = context
        self._plan = context.plan
        self._term, self._followers, self._stepper, self._reducer = term, followers, stepper, reducer
        self._send_sync = send_sync
        self.groups = ReductionGroups(context, followers)
        self._open: dict[tuple[bool, tuple[str, ...]], _Round] = {}  # by kind and owners
        self._requested: dict[int, _Round] = {}  # by round number
        self._round_numbers = itertools.count()
        self._offered: set[tuple[bool, int]] = set()  # the kind and batch of every offer in a round
        self._unsettled: dict[int, list[int]] = {}  # the numbers of those offers, by session
        self._open_update_count = self._requested_update_count = 0  # batches
        self._stall_timer = StallTimer(context)

    def amend_sync(self, address: str, sync: Sync) -> Sync:
        """Add the follower's owners, and settle only the contributions before its first offer that is in a round."""
        numbers = self._unsettled.get(sync.session)
        settled_number = min(numbers) - 1 if numbers else sync.contribution_number
        return replace(sync, contribution_number=settled_number, owners=self.groups.get_owners(address))

    def add_offer(self, sender: str, offer: Contribution) -> bool:
        """Add an offer of the current term to its group's open round, or return False."""
        keys = [(offer.is_feedback, batch) for batch in offer.batches]
        if not self._offered.isdisjoint(keys) or not self._stepper.is_acceptable(offer):
            return False
        key = offer.is_feedback, tuple(offer.owners)
        if key not in self._open:
            self._open[key] = _Round(offer.is_feedback, offer.owners, self._context.now)
        self._open[key].offers.append((sender, offer))
        self._offered.update(keys)
        self._unsettled.setdefault(offer.session, []).append(offer.number)
        self._open_update_count += 0 if offer.is_feedback else len(keys)
        return True

    def request_due_sums(self) -> None:
        step_batches = self._plan.batches_per_step
        earlier_count = self._stepper.open_batch_count + self._requested_update_count
        # Earlier batches that fill a step of their own do not count towards the next one.
        if self._open_update_count + (earlier_count if earlier_count < step_batches else 0) >= step_batches:
            self._request_sums()

    def handle_sum(self, sender: str, message: SumReply) -> None:
        round_ = self._requested.get(message.round) if message.term == self._term else None
        if not round_ or sender not in round_.owners:
            return
        for number, later in self._requested.items():  # on a congested link, a sum waits behind the earlier ones
            if number > message.round and sender in later.owners:
                later.started_at = self._context.now
        if message.missing:
            self._fail_round(message.round, [round_.offers[index][0] for index in message.missing], "lost a slice")
            return
        round_.sums[sender] = message.terms
        if len(round_.sums) == len(round_.owners):
            self._end_round(message.round, is_accepted=self._stepper.accept_contribution(self._merge_offers(round_)))

    def handle_disconnect(self, address: str) -> None:
        if address in self._followers.by_address:
            self.groups.exclude_follower(address, "was disconnected")
        for number, round_ in list(self._requested.items()):
            if address in round_.owners and address not in round_.sums:
                self._end_round(number, is_accepted=False)

    def handle_tick(self) -> None:
        now, plan = self._context.now, self._plan
        stall_seconds = self._stall_timer.measure_stall()
        for number, round_ in list(self._requested.items()):
            round_.started_at = min(now, round_.started_at + stall_seconds)
            if now - round_.started_at > plan.failure_timeout_seconds:
                silent_owners = [owner for owner in round_.owners if owner not in round_.sums]
                self._fail_round(number, silent_owners, "sent no sum")
        if any(now - round_.started_at > plan.heartbeat_seconds for round_ in self._open.values()):
            self._request_sums()
        if self.groups.update_groups():
            self._send_sync(self._followers.by_address)

    def check_invariants(self) -> None:
        rounds = [*self._open.values(), *self._requested.values()]
        offers = [offer for round_ in rounds for _, offer in round_.offers]
        require_equal(
            "offered batches", sorted(self._offered), sorted((o.is_feedback, b) for o in offers for b in o.batches)
        )
        require_equal(
            "unsettled offers",
            sorted((session, number) for session, numbers in self._unsettled.items() for number in numbers),
            sorted((offer.session, offer.number) for offer in offers),
        )
        require_equal(
            "open and requested updates",
            [self._open_update_count, self._requested_update_count],
            [sum(map(_Round.count_updates, part.values())) for part in (self._open, self._requested)],
        )

    def _request_sums(self) -> None:
        # Feedback goes first, so that one optimizer call applies it with the updates.
        for round_ in sorted(self._open.values(), key=lambda round_: not round_.is_feedback):
            number, round_.started_at = next(self._round_numbers), self._context.now
            self._requested[number] = round_
            ids = [(offer.session, offer.number) for _, offer in round_.offers]
            request = SumRequest(self._term, number, round_.is_feedback, ids)
            for owner in round_.owners:
                self._context.send_message(owner, request)
        self._requested_update_count += self._open_update_count
        self._open, self._open_update_count = {}, 0

    def _merge_offers(self, round_: _Round) -> Contribution:
        offers = [offer for _, offer in round_.offers]
        slices = [round_.sums[owner] for owner in round_.owners]
        return replace(
            offers[0],
            batches=[batch for offer in offers for batch in offer.batches],
            tags=[tags for offer in offers for tags in offer.tags],
            # Retries are exempt from the age limit, so the others decide whether the sum is too old.
            oldest_step=min((offer.oldest_step for offer in offers if not offer.is_retry), default=self._stepper.step),
            is_retry=False,
            oldest_feedback_step=min(offer.oldest_feedback_step for offer in offers),
            buffer_bytes=max(offer.buffer_bytes for offer in offers),
            terms=self._reducer.join_terms(slices, is_feedback=round_.is_feedback),
        )

    def _fail_round(self, number: int, addresses: list[str], reason: str) -> None:
        for address in addresses:
            self.groups.exclude_follower(address, reason)
        self._end_round(number, is_accepted=False)

    def _end_round(self, number: int, *, is_accepted: bool) -> None:
        round_ = self._requested.pop(number)
        self._requested_update_count -= round_.count_updates()
        for _, offer in round_.offers:
            self._offered.difference_update((offer.is_feedback, batch) for batch in offer.batches)
            self._unsettled[offer.session].remove(offer.number)
            if not self._unsettled[offer.session]:
                del self._unsettled[offer.session]
        if not is_accepted:
            senders = {sender for sender, _ in round_.offers}
            self._send_sync(address for address in self._followers.by_address if address in senders)
