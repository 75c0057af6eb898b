"""Checks that every version tag names saved weights (P2).

Stages are replayed independently, so a replay only collects the ranges of steps that its tags name. If some step of a
range proves not to be saved, that stage's tags are read again and checked one by one.
"""

from collections.abc import Iterable, Mapping

import numpy as np
from numpy.typing import NDArray

from kinetic.monitor.audit.report import Findings
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import TAG
from kinetic.protocol.tag_format import TagMatrix, parse_tags, unpack_tags
from kinetic.protocol.version_format import StoredBlock, unpack_block

_UNKNOWN_TERM = 0  # terms start at 1
_UINT32_MAX = np.iinfo(np.uint32).max


class SavedVersions:
    """The term of one stage's saved weights at each step."""

    def __init__(self, saved_step: int = -1) -> None:
        self._terms = np.full(saved_step + 2, -1)  # the last element stands for every step beyond `saved_step`

    def set_term(self, step: int, term: int) -> None:
        if 0 <= step < len(self._terms) - 1:
            self._terms[step] = term

    def mark_unknown(self, first_step: int, last_step: int) -> None:
        self._terms[:-1][first_step : last_step + 1] = _UNKNOWN_TERM

    def find_unsaved(self, terms: NDArray[np.uint32], steps: NDArray[np.uint32]) -> NDArray[np.intp]:
        saved_terms = self._terms.take(steps, mode="clip")
        return np.flatnonzero((saved_terms != terms) & (saved_terms != _UNKNOWN_TERM))

    def contains_range(self, term: int, first_step: int, last_step: int) -> bool:
        saved_terms = self._terms[first_step : last_step + 1]
        return last_step < len(self._terms) and bool(((saved_terms == term) | (saved_terms == _UNKNOWN_TERM)).all())


class TagRanges:
    """For each stage and term, the lowest and the highest step that one stage's tags name."""

    def __init__(self) -> None:
        # A key holds one term for each stage.
        self._ranges: dict[bytes, tuple[NDArray[np.uint32], NDArray[np.uint32]]] = {}

    def add_tags(self, tags: TagMatrix) -> None:
        terms, steps = tags
        if terms.shape[1] == 1:
            self._extend_ranges(terms, steps.min(axis=1), steps.max(axis=1))
            return
        for term in np.unique(terms):
            lowest = steps.min(axis=1, where=terms == term, initial=_UINT32_MAX)
            self._extend_ranges(np.full_like(lowest, term), lowest, steps.max(axis=1, where=terms == term, initial=0))

    def are_all_saved(self, first_stage: int, versions: Mapping[int, SavedVersions]) -> bool:
        return all(
            versions[stage].contains_range(*values)
            for terms, bounds in self._ranges.items()
            for stage, values in enumerate(np.stack([np.frombuffer(terms, "<u4"), *bounds], 1).tolist(), first_stage)
        )

    def _extend_ranges(
        self, terms: NDArray[np.uint32], lowest: NDArray[np.uint32], highest: NDArray[np.uint32]
    ) -> None:
        old_lowest, old_highest = self._ranges.setdefault(terms.tobytes(), (lowest, highest))
        np.minimum(old_lowest, lowest, out=old_lowest)
        np.maximum(old_highest, highest, out=old_highest)


def read_tags(plan: Plan, block: StoredBlock, findings: Findings) -> TagMatrix | None:
    """Return a column for each fed-back batch of `block`. Missing tags are reported, and read as zeros."""
    tag_count = plan.stage_count - block.stage
    if block.packed_tags and len((matrix := unpack_tags(block.packed_tags)).steps) == tag_count:
        return matrix
    size, tags = tag_count * TAG.size, []
    for record in unpack_block(block).records:
        if len(record.tags) != len(record.fed_back):
            message = f"step {record.step} has {len(record.tags)} tag lists for {len(record.fed_back)} batches"
            findings.add_violation("P2", block.stage, message)
        for batch, data in zip(record.fed_back, record.tags + [bytes(size)] * len(record.fed_back), strict=False):
            if len(data) != size:
                _report_batch(plan, block.stage, findings, batch, f"has {len(data) // TAG.size} tags, not {tag_count}")
                data = data[:size].ljust(size, b"\0")
            tags.append(data)
    return parse_tags(tags) if tags else None


def report_unsaved_tags(
    plan: Plan, blocks: Iterable[StoredBlock], versions: Mapping[int, SavedVersions], findings: Findings
) -> None:
    for block in blocks:
        if not (tags := read_tags(plan, block, Findings())):  # The replay has reported missing tags.
            continue
        batches = [batch for record in block.records for batch in record.fed_back]
        for stage, (terms, steps) in enumerate(zip(*np.broadcast_arrays(*tags), strict=True), block.stage):
            for index in versions[stage].find_unsaved(terms, steps):
                text = f"names term {terms[index]}, step {steps[index]} of stage {stage}, which is not a saved version"
                _report_batch(plan, block.stage, findings, batches[index], text)


def _report_batch(plan: Plan, stage: int, findings: Findings, batch: int, text: str) -> None:
    findings.add_violation("P2", stage, f"the gradient of {plan.describe_batches([batch])} {text}")
