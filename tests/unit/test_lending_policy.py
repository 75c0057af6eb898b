from collections import Counter
from random import Random

from kinetic.protocol.lending.policy import Allocation, Loan, find_slow_stages
from kinetic.protocol.messages import ReplicaSpeed, StageLoad


def create_loads(stage_count, replica_count, slowdowns=None, speed_spread=1.0, is_usual=False):
    """Replica 0 leads. `slowdowns` is by stage, and with `is_usual` those stages have never been faster."""
    random, loads = Random(0), {}
    for stage in range(stage_count):
        slowdown, replicas = (slowdowns or {}).get(stage, 1.0), []
        for slot in range(replica_count):
            capacity = 100 / slowdown / speed_spread ** random.random()
            replicas.append(
                ReplicaSpeed(f"{stage}-{slot}", capacity, 1.0 if is_usual else slowdown, 1.0, False, slot > 0)
            )
        loads[stage] = StageLoad(stage, 1, replicas, True, False)
    return loads


def plan_loans(loads, loans=None, unavailable=()):
    allocation = Allocation(loads, find_slow_stages(loads, ()), len(loads[0].replicas))
    allocation.balance_loans(loans or {}, unavailable)
    return allocation.loans


def test_unequal_machines_without_lag_cause_no_loan():
    assert plan_loans(create_loads(48, 20, speed_spread=2.0)) == plan_loans(create_loads(48, 2, speed_spread=2.0)) == {}


def test_small_stages_each_lend_half_a_follower():
    loans = plan_loans(create_loads(6, 4, {2: 4.0}))
    assert sorted(loans.values()) == [Loan(lender, 2, 0.5) for lender in (0, 1, 3, 4, 5)]
    assert not any(address.endswith("-0") for address in loans)


def test_large_job_lends_whole_followers_of_different_stages_and_keeps_its_plan():
    loads = create_loads(48, 20, {7: 4.0}, speed_spread=2.0)
    loans = plan_loans(loads)
    assert 13 <= len(loans) <= 20 and {loan.time_share for loan in loans.values()} == {1.0}
    assert max(Counter(loan.lender for loan in loans.values()).values()) <= 2
    assert plan_loans(loads, loans) == loans


def test_stage_that_was_always_slow_borrows_only_if_it_is_far_below_the_median():
    assert plan_loans(create_loads(6, 4, {2: 4.0}, is_usual=True))
    assert not plan_loans(create_loads(6, 4, {2: 1.8}, is_usual=True))
    assert not plan_loans(create_loads(6, 4, dict.fromkeys(range(6), 4.0)))


def test_every_loan_is_recalled_when_the_lag_moves_and_other_followers_serve_the_next_stage():
    previous = plan_loans(create_loads(6, 4, {2: 4.0}))
    loans = plan_loans(create_loads(6, 4, {3: 4.0}), previous)
    assert all(loans[address].time_share == 0 for address in previous)
    assert sum(loan.time_share for loan in loans.values() if loan.borrower == 3) == 2.5


def test_unavailable_followers_are_not_lent():
    assert plan_loans(create_loads(2, 3, {1: 8.0}), unavailable={"0-2"}) == {"0-1": Loan(0, 1, 1.0)}
