"""Checks staleness (P3) against the version tags of a stage's own forward passes."""

from itertools import accumulate

import numpy as np

from kinetic.monitor.audit.report import Findings
from kinetic.protocol.records import RecordBlock, StageState, StepRecord
from kinetic.protocol.tag_format import TagMatrix


class FeedbackAuditor:
    """Checks a stage's consecutive blocks, from the state `start` on."""

    def __init__(self, stage: int, findings: Findings, start: StageState, *, is_root: bool) -> None:
        self._stage, self._findings = stage, findings
        self.feedback_step = start.feedback_step
        self._feedback_steps = {start.feedback_step}  # every value that the predictor has had
        self._known_from = 0 if is_root else start.feedback_step  # lower values may be in missing records
        self.peak_staleness_steps = 0

    def check_block(self, block: RecordBlock, tags: TagMatrix | None, max_staleness_steps: int) -> None:
        self.check_state(block.before)
        offsets = [0, *accumulate(len(record.fed_back) for record in block.records if record.fed_back)][:-1]
        newest_steps = iter(np.maximum.reduceat(tags.steps[0], offsets).tolist() if tags else ())
        for record in block.records:
            if record.applied:
                self._check_step(record, max_staleness_steps)
            if record.fed_back:
                self._add_feedback(record.step, next(newest_steps))

    def check_state(self, state: StageState) -> None:
        if state.feedback_step != self.feedback_step:
            message = f"the version of step {state.step} has feedback_step={state.feedback_step}"
            self._findings.add_violation("P3", self._stage, f"{message}, but the tags give {self.feedback_step}")
            self.feedback_step = state.feedback_step
            self._feedback_steps.add(state.feedback_step)

    def _check_step(self, record: StepRecord, limit: int) -> None:
        step, used_step = record.step, record.used_feedback_step
        staleness_steps = step - used_step
        if staleness_steps > self.peak_staleness_steps:
            self.peak_staleness_steps = staleness_steps
        if staleness_steps > limit:
            message = (
                f"step {step} used a predictor that was {staleness_steps} steps stale; max_staleness_steps={limit}"
            )
            self._findings.add_violation("P3", self._stage, message)
        elif 0 < record.staleness_limit < staleness_steps:
            message = f"step {step} used a predictor that was {staleness_steps} steps stale"
            self._findings.add_violation("P3", self._stage, f"{message}; the lead limit was {record.staleness_limit}")
        if used_step not in self._feedback_steps and used_step >= self._known_from:
            message = f"step {step} claims used_feedback_step={used_step}, which the predictor has not had"
            self._findings.add_violation("P3", self._stage, message)

    def _add_feedback(self, step: int, forward_step: int) -> None:
        if forward_step > step:
            message = f"step {step} has feedback from the later step {forward_step}"
            self._findings.add_violation("P2", self._stage, message)
        if forward_step > self.feedback_step:
            self.feedback_step = forward_step
            self._feedback_steps.add(forward_step)
