"""Draws a job from a seed."""

from dataclasses import dataclass, fields
from random import Random

from msgspec.structs import replace

from kinetic.protocol.plan import Plan
from tests.simulation.cluster import Cluster
from tests.simulation.model import SAVED_CONTEXT_BYTES
from tests.simulation.transfers import get_file_bytes

UNLIMITED_BYTES = 1 << 50
_PROCESS_SECONDS_MAX = 250  # of a fault-free run; most of the simulator's own time goes to ticks and heartbeats
_COMMIT_EVENT_COUNT = 8  # successive events of control threads in one commit

DEFAULT_PLAN = Plan(
    stage_count=3,
    replica_count=2,
    rule="synthetic",
    first_microbatch=0,
    microbatch_count=120,
    batch_microbatches=2,
    batches_per_step=2,
    max_staleness_steps=1000,
    max_unsaved_steps=1000,
    buffer_bytes=UNLIMITED_BYTES,
    durable_copies=2,
    commit_seconds=0.25,
    failure_timeout_seconds=1.0,
    outruns_slower_stages=True,
    advance_pin_count=24,
)


@dataclass(frozen=True)
class Scenario:
    plan: Plan = DEFAULT_PLAN
    host_count: int = 1000
    pass_seconds: float = 0.02  # of a forward or a backward pass
    read_share: float = 0.0  # the time in which the first stage reads a batch, over `pass_seconds`
    step_seconds: float = 0.001
    build_seconds: float = 0.001  # of a standby
    jitter: float = 0.1  # the largest relative deviation of those durations
    weights_bytes: int = 2000  # also of each contribution
    activation_bytes: int = 1000
    bytes_per_second: float = 1e8  # of each machine, each way
    latency_seconds: float = 0.002
    fsync_seconds: float = 0.01
    clock_drift: float = 0.0
    event_delay_seconds: float = 0.0  # the longest time for which the control thread collects events
    spill_threshold_bytes: int | None = None
    has_uneven_batches: bool = False
    trust: float = 1.0  # of every predictor
    lead_steps_max: int = 4  # of a stage without trust
    passes_hold_lock: bool = False  # no other thread runs during a pass, although the links stay open

    @property
    def batch_bytes(self):
        """About what one batch occupies in a buffer, without its version."""
        return SAVED_CONTEXT_BYTES + 3 * self.activation_bytes

    def estimate_step_seconds(self):
        """Return the time of one step at one stage, if nothing overlapped."""
        plan = self.plan
        batch_seconds = 2 * self.pass_seconds + 2 * self.activation_bytes / self.bytes_per_second
        transfer_seconds = 2 * (plan.replica_count - 1) * self.weights_bytes / self.bytes_per_second
        share = plan.get_share(plan.replica_count)
        return share * batch_seconds + self.step_seconds + transfer_seconds + 4 * self.latency_seconds

    def estimate_commit_seconds(self):
        copy_seconds = self.plan.durable_copies * get_file_bytes(self) * (1 / self.bytes_per_second + 2e-9)
        return copy_seconds + self.step_seconds + self.passes_hold_lock * _COMMIT_EVENT_COUNT * self.pass_seconds


def change_scenario(scenario, **changes):
    """Each keyword is a field of `Scenario` or of `Plan`."""
    own = {field.name: changes.pop(field.name, getattr(scenario, field.name)) for field in fields(Scenario)}
    plan = replace(scenario.plan, **changes)
    return Scenario(**own | {"plan": plan if plan.has_predictor(0) else replace(plan, advance_pin_count=0)})


def create_scenario(**changes):
    return change_scenario(Scenario(), **changes)


def create_cluster(seed=0, **changes):
    return Cluster(create_scenario(**changes), Random(seed))


def draw_costs(random, replica_count):
    """Most jobs are cheap to simulate. The others have long passes, long steps, or large stages on slow links."""
    costs = {
        "pass_seconds": random.choice([0.001, *(min(0.03, seconds * replica_count) for seconds in (0.01, 0.02))]),
        "step_seconds": random.choice([0.001, 0.001, 0.02]),
        "jitter": random.choice([0, 0.1, 0.9]),
        "latency_seconds": random.choice([0.0002, 0.002, 0.02]),
        "fsync_seconds": random.choice([0.002, 0.03]),
        "clock_drift": random.choice([0, 0.01, 0.3]),
        "event_delay_seconds": random.choice([0, 0, 0.002]),
        "weights_bytes": random.choice([2000, 2000, 100_000]),
    }
    costs["passes_hold_lock"] = random.random() < 0.2  # as the short passes of the dense chain do
    if random.random() < 0.08:
        costs["passes_hold_lock"] = False
        costs["pass_seconds"] = random.choice([0.1, 0.1, 0.3, 1, 1, 10])
    if random.random() < 0.05:
        costs["step_seconds"] = random.choice([0.1, 0.1, 0.3, 1, 1, 10])
    if random.random() < 0.15:
        costs["weights_bytes"] = random.choice([2_000_000, 2_000_000, 40_000_000, 200_000_000])
        costs["activation_bytes"] = random.choice([1000, 200_000, 4_000_000])
        costs["bytes_per_second"] = max(random.choice([1.25e7, 1e8, 1e9]), costs["weights_bytes"] / 4)
    return costs


def draw_scenario(random):
    stage_count, replica_count = random.choice([1, 2, 2, 3, 3, 3, 4, 5]), random.choice([1, 1, 2, 2, 3, 4])
    reduction = random.choice(["leader"] * 5 + ["tree"])
    if reduction == "tree":  # a group needs two followers
        stage_count, replica_count = min(stage_count, 3), random.choice([3, 4, 5, 6])
    worker_count, costs = stage_count * replica_count, draw_costs(random, replica_count)
    host_count = random.choice([worker_count, worker_count, random.randint(1, worker_count)])
    batches_per_step, batch_microbatches = random.choice([1, 2, 3, 4, 8, 2 * replica_count]), random.randint(1, 4)
    staleness_steps, unsaved_steps = random.choice([2, 3, 4, 8, 20, 1000, 1000]), random.choice([1, 2, 5, 1000, 1000])
    buffer_batches = random.choice([1, 2, 4, 12, 30, 10**6, 10**6])
    unit = create_scenario(**costs)
    batch_bytes = unit.batch_bytes + random.choice([0, unit.weights_bytes])
    scenario = create_scenario(
        stage_count=stage_count,
        replica_count=replica_count,
        rule=random.choice(["synthetic"] * 4 + ["backprop", "delayed"]),
        first_microbatch=random.choice([0, 0, 7]),
        batch_microbatches=batch_microbatches,
        batches_per_step=batches_per_step,
        max_staleness_steps=staleness_steps,
        max_unsaved_steps=unsaved_steps,
        buffer_bytes=buffer_batches * batch_bytes if buffer_batches < 10**6 else UNLIMITED_BYTES,
        durable_copies=min(host_count, random.choice([1, 2, 3, 3])),
        commit_seconds=random.choice([0.1, 0.25, 0.25, 0.25]),
        reduction=reduction,
        interim_backlog_steps=random.choice([None, 0, 1, 3, 10]),
        window_bytes=random.choice([1, 10_000, 1 << 20, 1 << 20]),
        host_count=host_count,
        has_uneven_batches=random.random() < 0.2,
        trust=random.choice([1.0, 1.0, 1.0, 0.0]),
        spill_threshold_bytes=random.choice([None] * 5 + [batch_bytes * random.choice([0, 3])]),
        **costs,
    )
    # A job with tight limits makes one round trip for every few batches, so it gets fewer batches, as a slow one does.
    in_flight_count = min(staleness_steps * batches_per_step, buffer_batches * replica_count)
    batch_count = random.randint(1, min(100, 20 + 8 * in_flight_count)) * random.choice([1, 2, 3])
    is_tight = scenario.plan.rule == "backprop" or min(staleness_steps, unsaved_steps, buffer_batches) < 8
    seconds = scenario.estimate_step_seconds() + is_tight * scenario.estimate_commit_seconds()
    step_count = _PROCESS_SECONDS_MAX / worker_count / seconds / (stage_count if is_tight else 1)
    batch_count = min(batch_count, max(3, round(step_count)) * batches_per_step - random.randrange(batches_per_step))
    count = scenario.plan.first_microbatch + batch_count * batch_microbatches - random.randrange(batch_microbatches)
    has_standbys = scenario.plan.has_predictor(0) and random.random() < 0.8
    # A generator of its own keeps the seeds of the other jobs.
    is_scattered = replica_count >= 3 and Random(count * stage_count).random() < 0.3
    scatter_bytes_min = scenario.weights_bytes if is_scattered else None
    return change_scenario(
        scenario, microbatch_count=count, has_standbys=has_standbys, scatter_bytes_min=scatter_bytes_min
    )
