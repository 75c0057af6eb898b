"""The window checker: a stage runs ahead only of a stage that lags, and never waits for one.

The runs say when lag begins and ends. Each verdict applies once the protocol has had time to detect that change.
"""

import math

from tests.simulation.model import Violation

_DETECTION_PASSES = 8  # of each replica, from which its speed is known
_DETECTION_HEARTBEATS = 3  # a report, a sync, and the sender's own report


class WindowChecker:
    def __init__(self, cluster):
        self._cluster, self._plan, self._scheduler = cluster, cluster.plan, cluster.scheduler
        self._newest_steps = [-1] * cluster.plan.stage_count  # of any batch in a forward pass
        self._lagging_stage = None
        self._opens_at = self._closes_at = math.inf
        # Each replica has a window of its own, and with fewer batches than replicas they take turns.
        self.lead_steps_max = self._plan.window_steps + math.ceil(
            self._plan.replica_count / self._plan.batches_per_step
        )

    def get_lead_steps(self, stage=0, later_stage=-1):
        return self._newest_steps[stage] - self._newest_steps[later_stage]

    def start_cutoff(self, stage):
        self._start_lag(stage, self._plan.failure_timeout_seconds)

    def start_slowdown(self, stage):
        """Return the seconds that detection may take. They count from the stage's first pass, if that is later."""
        seconds = self._start_lag(stage, self._estimate_measurement_seconds())
        if self._newest_steps[stage] < 0:
            self._opens_at = math.inf
        return seconds

    def end_lag(self):
        """The replicas may have to load, elect a leader and join it first. A stage that awaits commits lags anyway."""
        plan, scenario = self._plan, self._cluster.scenario
        seconds = 2 * plan.failure_timeout_seconds + scenario.estimate_commit_seconds()
        self._lagging_stage, self._opens_at = None, math.inf
        if plan.max_unsaved_steps >= plan.step_count:
            self._closes_at = self._scheduler.now + seconds + 2 * self._estimate_measurement_seconds()

    def check_forward(self, stage, batch):
        step = batch // self._plan.batches_per_step
        if step <= self._newest_steps[stage]:
            return
        if self._newest_steps[stage] < 0 and stage == self._lagging_stage and self._opens_at == math.inf:
            self._start_lag(stage, self._estimate_measurement_seconds())
        self._newest_steps[stage] = step
        if self._scheduler.now > self._closes_at and self._plan.has_predictor(stage):
            lead_steps = self.get_lead_steps(stage, stage + 1)
            if lead_steps > self.lead_steps_max:
                raise Violation("window", f"stage {stage} ran {lead_steps} steps ahead of a stage that does not lag")

    def check_report(self, stage, report):
        if report.pause == "window" and stage + 1 == self._lagging_stage and self._scheduler.now > self._opens_at:
            raise Violation("P4", f"the window of {report.member.address} binds in front of lagging stage {stage + 1}")

    def _estimate_measurement_seconds(self):
        plan, slowdown = self._plan, max(machine.slowdown for machine in self._cluster.machines)
        step_count = _DETECTION_PASSES * plan.replica_count / plan.batches_per_step
        return slowdown * min(step_count, _DETECTION_PASSES) * self._cluster.scenario.estimate_step_seconds()

    def _start_lag(self, stage, seconds):
        seconds = (seconds + _DETECTION_HEARTBEATS * self._plan.heartbeat_seconds) / (
            1 - self._cluster.scenario.clock_drift
        )
        self._lagging_stage, self._opens_at, self._closes_at = stage, self._scheduler.now + seconds, math.inf
        return seconds
