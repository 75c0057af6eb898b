"""Decides which stages borrow, and whose time they get, from the batches a second that each replica can run."""

import math
import statistics
from collections.abc import Collection, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from kinetic.protocol.messages import ReplicaSpeed, StageLoad

# Each pair is the ratio from which a stage starts to borrow, and the one below which it stops.
_SLOWDOWN_RATIOS = (1.6, 1.3)  # of its usual capacity to its present one
_LAG_DEFICIT_RATIOS = (1.4, 1.2)  # of the reference capacity to that of a stage that is slower than usual
_DEFICIT_RATIOS = (2.0, 1.5)  # the same for any stage; on unequal machines the slowest is always below the median
_CERTAIN_DEFICIT_RATIO = 3.0
_QUARTILE_STAGES_MIN = 12
_RECALL_RATIO = 1.2  # a lender takes time back if its borrower would still be this many times faster
_TRANSFER_RATIO = 1.1  # or if another lender would
UNIT_COUNT_MIN = 8  # a stage with fewer replicas lends half of a follower's time at once


class Loan(NamedTuple):
    lender: int
    borrower: int
    time_share: float


def find_slow_stages(loads: Mapping[int, StageLoad], previous: Collection[int]) -> dict[int, bool]:
    """Return the stages far below the others, and whether that is beyond doubt. `previous` is the last result."""
    capacities = {stage: value for stage, load in loads.items() if (value := estimate_own_capacity(load.replicas))}
    reference, slow_stages = _select_reference(sorted(capacities.values()) or [0.0]), {}
    for stage, capacity in capacities.items():
        load, deficit, was_slow = loads[stage], reference / capacity, stage in previous
        if load.has_work and deficit > _LAG_DEFICIT_RATIOS[was_slow]:
            is_lagging = _estimate_usual_capacity(load) > _SLOWDOWN_RATIOS[was_slow] * capacity
            if is_lagging or deficit > _DEFICIT_RATIOS[was_slow]:
                slow_stages[stage] = is_lagging or deficit > _CERTAIN_DEFICIT_RATIO
    return slow_stages


def _select_reference(capacities: list[float]) -> float:
    """Return the median of the sorted `capacities`, or the lower quartile of many, since noise slows a part of them."""
    if len(capacities) >= _QUARTILE_STAGES_MIN:
        return capacities[len(capacities) // 4]
    return math.sqrt(statistics.median_low(capacities) * statistics.median_high(capacities))


def estimate_own_capacity(replicas: list[ReplicaSpeed]) -> float:
    """A replica that runs no passes has no current measurement, so it counts as the mean of the others."""
    replicas = [replica for replica in replicas if not replica.is_guest]
    active = [replica for replica in replicas if replica.is_active] or replicas
    capacities = [replica.capacity for replica in active if replica.capacity]
    return len(replicas) * statistics.fmean(capacities) if 2 * len(capacities) >= max(1, len(active)) else 0.0


def _estimate_usual_capacity(load: StageLoad) -> float:
    return estimate_own_capacity([replace(item, capacity=item.capacity * item.slowdown) for item in load.replicas])


class _Offer(NamedTuple):
    remainder: float  # the lender's capacity without one more unit of the follower at `address`
    lender: int
    address: str


class Allocation:
    """Changes `loans`, by follower address, as little as balances the borrowers' capacities with their lenders'."""

    def __init__(self, loads: Mapping[int, StageLoad], borrowers: Collection[int], replica_count: int) -> None:
        self._borrowers, self._replica_count = borrowers, replica_count
        self._unit = 1.0 if replica_count >= UNIT_COUNT_MIN else 0.5
        self.loans: dict[str, Loan] = {}
        self._capacities = dict.fromkeys(loads, 0.0)
        self._borrowed_shares = dict.fromkeys(borrowers, 0.0)
        self._followers: dict[int, dict[str, float]] = {}  # the capacities of those that may be lent, by stage
        self._unavailable: Collection[str] = ()
        self._offers: dict[int, dict[int, _Offer | None]] = {}  # a cache, by lender and borrower
        self._guests: dict[tuple[int, str], ReplicaSpeed] = {}
        usual = {stage: _estimate_usual_capacity(load) / replica_count for stage, load in loads.items()}
        median = statistics.median_low(usual.values() or [0.0])
        self._expected_capacities = {stage: max(usual[stage], median) for stage in borrowers}  # of unmeasured guests
        for stage, load in loads.items():
            for replica in load.replicas:
                if replica.is_guest:
                    self._guests[stage, replica.address] = replica
                else:
                    # A slowed replica also delays its messages, and its measurement trails the onset of lag.
                    discount = math.sqrt(max(1.0, replica.slowdown)) if stage in borrowers else 1.0
                    self._capacities[stage] += replica.capacity / discount
                    if replica.is_lendable and replica.capacity and stage not in borrowers:
                        self._followers.setdefault(stage, {})[replica.address] = replica.capacity

    def balance_loans(self, loans: Mapping[str, Loan], unavailable: Collection[str]) -> None:
        """A loan without time is ending, and its follower can serve no other borrower yet."""
        self._unavailable, self._offers = unavailable, {lender: {} for lender in self._followers}
        for address, loan in loans.items():
            self.loans[address] = loan._replace(time_share=0.0)
            if loan.borrower in self._borrowers and address in self._followers.get(loan.lender, ()):
                self._add_time(address, loan, loan.time_share)
        for address, loan in loans.items():
            while self.loans[address].time_share and self._is_excessive(address, loan):
                self._add_time(address, loan, -self._unit)
        while self._lend_unit():
            pass

    def _is_excessive(self, address: str, loan: Loan) -> bool:
        """Return whether the borrower does not need a unit of the loan, or another stage can spare it more easily."""
        guest = self._guests.get((loan.borrower, address))
        if guest and not guest.is_lendable and self.loans[address].time_share <= self._unit:
            return False  # it leads or relays, and a handover pauses the stage
        capacity, offer = self._capacities[loan.lender], self._find_offer(loan.borrower)
        remainder = self._capacities[loan.borrower] - self._unit * self._get_guest_capacity(address, loan)
        return remainder > _RECALL_RATIO * capacity or (
            offer is not None and offer.remainder > _TRANSFER_RATIO * capacity
        )

    def _lend_unit(self) -> bool:
        """Lend to the slowest borrower, unless the lender would then be slower than that one is now."""
        borrowers = [stage for stage, share in self._borrowed_shares.items() if share < self._replica_count]
        borrower = min(borrowers, key=self._capacities.__getitem__, default=None)
        if (
            borrower is None
            or not (offer := self._find_offer(borrower))
            or offer.remainder <= self._capacities[borrower]
        ):
            return False
        self._add_time(offer.address, Loan(offer.lender, borrower, 0.0), self._unit)
        return True

    def _find_offer(self, borrower: int) -> _Offer | None:
        """Return the offer of the stage that would remain fastest."""
        for lender, offers in self._offers.items():
            if borrower not in offers:
                offers[borrower] = self._create_offer(lender, borrower)
        return max(filter(None, (offers[borrower] for offers in self._offers.values())), default=None)

    def _create_offer(self, lender: int, borrower: int) -> _Offer | None:
        """Fewer and faster guests are less work for the borrower's leader."""
        new_loan = Loan(lender, borrower, 0.0)
        candidates = [
            (address in self.loans, capacity, address)
            for address, capacity in self._followers[lender].items()
            if (loan := self.loans.get(address, new_loan)).borrower == borrower
            and loan.time_share < 1
            and address not in self._unavailable
        ]
        if not candidates:
            return None
        _, capacity, address = max(candidates)
        return _Offer(self._capacities[lender] - self._unit * capacity, lender, address)

    def _get_guest_capacity(self, address: str, loan: Loan) -> float:
        guest = self._guests.get((loan.borrower, address))
        return guest.capacity if guest and guest.capacity else self._expected_capacities[loan.borrower]

    def _add_time(self, address: str, loan: Loan, time_share: float) -> None:
        previous_share = self.loans[address].time_share if address in self.loans else 0.0
        self.loans[address] = loan._replace(time_share=previous_share + time_share)
        self._capacities[loan.lender] -= time_share * self._followers[loan.lender][address]
        self._capacities[loan.borrower] += time_share * self._get_guest_capacity(address, loan)
        self._borrowed_shares[loan.borrower] += time_share
        self._offers[loan.lender].clear()
