"""Checks version tags (P2) and staleness (P3), vectorized over many step records."""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from kinetic.monitor.audit.report import Findings
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import TAG, RecordBlock, StageState

_UNKNOWN_TERM = 0  # terms start at 1
_NO_TERM = np.iinfo(np.uint32).max


class VersionTable:
    """The term of each stage's saved weights at each step."""

    def __init__(self, stage_count: int, saved_steps: Mapping[int, int]) -> None:
        # The last column stands for every step beyond the heads.
        self._terms = np.full((stage_count, max(saved_steps.values(), default=0) + 2), _NO_TERM, np.uint32)

    def set_term(self, stage: int, step: int, term: int) -> None:
        if 0 <= step < self._terms.shape[1] - 1:
            self._terms[stage, step] = term

    def mark_unknown(self, stage: int, first_step: int, last_step: int) -> None:
        self._terms[stage, first_step : last_step + 1] = _UNKNOWN_TERM

    def find_unsaved(self, first_stage: int, tags: NDArray[np.uint32]) -> NDArray[np.intp]:
        """Return the (row, column) pairs of `tags` (batches, stages from `first_stage` on, 2) that name no version."""
        stage_count, step_count = self._terms.shape
        offsets = np.arange(first_stage, stage_count) * step_count
        lowest, highest = tags.min(axis=0), tags.max(axis=0)
        # Mostly each stage's tags name one term, which also made the lowest and the highest step, and so those between.
        bounds = np.minimum([lowest[:, 1], highest[:, 1]], step_count - 1) + offsets
        if (self._terms.take(bounds) == lowest[:, 0]).all() and (lowest[:, 0] == highest[:, 0]).all():
            return np.empty((0, 2), np.intp)
        indices = np.minimum(tags[:, :, 1], step_count - 1) + offsets
        terms = self._terms.take(indices)
        return np.argwhere((terms != tags[:, :, 0]) & (terms != _UNKNOWN_TERM))


class FeedbackAuditor:
    """Checks a stage's consecutive blocks, from the state `start` on."""

    def __init__(
        self, plan: Plan, stage: int, versions: VersionTable, findings: Findings, start: StageState, *, is_root: bool
    ) -> None:
        self._plan, self._stage, self._versions, self._findings = plan, stage, versions, findings
        self._tag_count = plan.stage_count - stage
        self.feedback_step = start.feedback_step
        self._feedback_steps = {start.feedback_step}  # every value that the predictor has had
        self._known_from = 0 if is_root else start.feedback_step  # lower values may be in missing records
        self.peak_staleness_steps = 0

    def check_blocks(self, blocks: Sequence[RecordBlock]) -> None:
        newest_steps = iter(self._check_tags(blocks))
        for block in blocks:
            self.check_state(block.before)
            for record in block.records:
                if record.applied:
                    self._check_step(record.step, record.used_feedback_step, block.max_staleness_steps)
                if record.tags and (newest_step := next(newest_steps)) > self.feedback_step:
                    self.feedback_step = newest_step
                    self._feedback_steps.add(newest_step)

    def check_state(self, state: StageState) -> None:
        if state.feedback_step != self.feedback_step:
            message = f"the version of step {state.step} has feedback_step={state.feedback_step}"
            self._findings.add_violation("P3", self._stage, f"{message}, but the tags give {self.feedback_step}")
            self.feedback_step = state.feedback_step
            self._feedback_steps.add(state.feedback_step)

    def _check_step(self, step: int, used_step: int, limit: int) -> None:
        staleness_steps = step - used_step
        if staleness_steps > self.peak_staleness_steps:
            self.peak_staleness_steps = staleness_steps
        if staleness_steps > limit:
            message = (
                f"step {step} used a predictor that was {staleness_steps} steps stale; max_staleness_steps={limit}"
            )
            self._findings.add_violation("P3", self._stage, message)
        if used_step not in self._feedback_steps and used_step >= self._known_from:
            message = f"step {step} claims used_feedback_step={used_step}, which the predictor has not had"
            self._findings.add_violation("P3", self._stage, message)

    def _check_tags(self, blocks: Sequence[RecordBlock]) -> list[int]:
        """Return, for each record with tags, the newest forward step at this stage."""
        batches: list[int] = []
        tags: list[bytes] = []
        offsets, record_steps = [], []
        for block in blocks:
            for record in block.records:
                if len(record.tags) != len(record.fed_back):
                    message = f"step {record.step} has {len(record.tags)} tag lists for {len(record.fed_back)} batches"
                    self._findings.add_violation("P2", self._stage, message)
                    record.fed_back = (record.fed_back + [0] * len(record.tags))[: len(record.tags)]
                if record.tags:
                    offsets.append(len(tags))
                    record_steps.append(record.step)
                    batches += record.fed_back
                    tags += record.tags
        if not tags:
            return []
        size = self._tag_count * TAG.size
        if set(map(len, tags)) != {size}:
            for index in (index for index, data in enumerate(tags) if len(data) != size):
                self._report_batch(batches[index], f"has {len(tags[index]) // TAG.size} tags, not {self._tag_count}")
                tags[index] = tags[index][:size].ljust(size, b"\0")
        array = np.frombuffer(b"".join(tags), "<u4").reshape(len(tags), self._tag_count, 2)
        for row, column in self._versions.find_unsaved(self._stage, array).tolist():
            term, step = array[row, column]
            text = f"names term {term}, step {step} of stage {self._stage + column}, which is not a saved version"
            self._report_batch(batches[row], text)
        newest_steps = np.maximum.reduceat(array[:, 0, 1], offsets)
        for index in np.flatnonzero(newest_steps > record_steps).tolist():
            message = f"step {record_steps[index]} has feedback from the later step {newest_steps[index]}"
            self._findings.add_violation("P2", self._stage, message)
        result: list[int] = newest_steps.tolist()
        return result

    def _report_batch(self, batch: int, text: str) -> None:
        self._findings.add_violation(
            "P2", self._stage, f"the gradient of {self._plan.describe_batches([batch])} {text}"
        )
