"""Checks that every version tag names weights that its stage can have published (P2).

Those are the saved versions, and the `max_unsaved_steps` after each term's last saved step, which a failure rolls back.
A stage's own tags name only saved ones, because its predictor is rolled back together with its weights.

Stages are replayed independently, so a replay only collects the ranges of steps that its tags name. If some step of a
range proves invalid, that stage's tags are read again and checked one by one.
"""

from collections.abc import Iterable, Mapping
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from kinetic.monitor.audit.report import Findings
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import TAG, get_short_term
from kinetic.protocol.tag_format import TagMatrix, parse_tags, unpack_tags
from kinetic.protocol.version_format import StoredBlock, unpack_block

_UNKNOWN_TERM = 0  # terms start at 1
_UINT32_MAX = np.iinfo(np.uint32).max


class SavedVersions:
    """The term of one stage's saved weights at each step. No term after `newest_term` has unsaved steps.

    It stores short terms, as the tags do.
    """

    def __init__(self, saved_step: int, newest_term: int) -> None:
        self._newest_term = get_short_term(max(0, newest_term))
        self._terms = np.full(saved_step + 2, -1)  # the last element stands for every step beyond `saved_step`
        self._adoptions: list[tuple[range, range]] = []  # terms, and the saved steps from which they may have started

    def set_term(self, step: int, term: int) -> None:
        if 0 <= step < len(self._terms) - 1:
            self._terms[step] = get_short_term(term)

    def add_adoption(self, terms: range, parent_step: int, step: int) -> None:
        """A recovery has adopted `step`. If that was not acknowledged, `terms` have continued from `parent_step`."""
        short_terms = range(get_short_term(terms.start), get_short_term(terms.stop))
        self._adoptions.append((short_terms, range(parent_step, step + 1)))

    def mark_unknown(self, first_step: int, last_step: int) -> None:
        self._terms[:-1][first_step : last_step + 1] = _UNKNOWN_TERM

    def find_invalid(self, terms: NDArray[np.uint32], steps: NDArray[np.uint32], unsaved_count: int) -> list[int]:
        saved_terms = self._terms.take(steps, mode="clip")
        indices = np.flatnonzero((saved_terms != terms) & (saved_terms != _UNKNOWN_TERM))
        ranges = {term: self._get_unsaved_steps(term, unsaved_count) for term in set(terms[indices].tolist())}
        return [index for index in indices.tolist() if int(steps[index]) not in ranges[int(terms[index])]]

    def contains_range(self, term: int, first_step: int, last_step: int, *, unsaved_count: int) -> bool:
        if last_step in (unsaved_steps := self._get_unsaved_steps(term, unsaved_count)):
            last_step = unsaved_steps.start - 1
        saved_terms = self._terms[first_step : last_step + 1]
        return last_step < len(self._terms) and bool(((saved_terms == term) | (saved_terms == _UNKNOWN_TERM)).all())

    @cached_property
    def _highest_terms(self) -> NDArray[np.int64]:
        """The highest term up to each step. Every `set_term` precedes its first use."""
        return np.maximum.accumulate(self._terms[:-1])

    def _get_unsaved_steps(self, term: int, unsaved_count: int) -> range:
        for terms, steps in self._adoptions if unsaved_count else ():
            if term in terms:
                return range(steps.start + bool(steps.start), steps.stop + unsaved_count)
        if not (unsaved_count and 1 <= term <= self._newest_term):
            return range(0)
        start = int(self._highest_terms.searchsorted(term, "right"))
        return range(start, max(1, start) + unsaved_count)  # the initial weights, of step 0, count as no step


class TagRanges:
    """For each stage and term, the lowest and the highest step that one stage's tags name."""

    def __init__(self) -> None:
        self._ranges: dict[tuple[int, int], tuple[int, int]] = {}  # by the offset of the stage, and the term
        self._unsaved_count = _UINT32_MAX  # the lowest `max_unsaved_steps` of any block

    def add_tags(self, tags: TagMatrix, unsaved_count: int) -> None:
        self._unsaved_count = min(self._unsaved_count, unsaved_count)
        terms, steps = np.broadcast_arrays(*tags)
        is_start = np.ones(terms.shape, bool)  # of a run of batches with one term
        is_start[:, 1:] = terms[:, 1:] != terms[:, :-1]
        starts = np.flatnonzero(is_start)
        bounds = (function.reduceat(steps.ravel(), starts) for function in (np.minimum, np.maximum))
        for offset, term, lowest, highest in np.stack([starts // terms.shape[1], terms[is_start], *bounds], 1).tolist():
            previous = self._ranges.get((offset, term), (lowest, highest))
            self._ranges[offset, term] = min(previous[0], lowest), max(previous[1], highest)

    def are_all_valid(self, first_stage: int, versions: Mapping[int, SavedVersions]) -> bool:
        return all(
            versions[first_stage + offset].contains_range(
                term, *steps, unsaved_count=self._unsaved_count * bool(offset)
            )
            for (offset, term), steps in self._ranges.items()
        )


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


def report_invalid_tags(
    plan: Plan, blocks: Iterable[StoredBlock], versions: Mapping[int, SavedVersions], findings: Findings
) -> None:
    for block in blocks:
        if not (tags := read_tags(plan, block, Findings())):  # The replay has reported missing tags.
            continue
        batches = [batch for record in block.records for batch in record.fed_back]
        for stage, (terms, steps) in enumerate(zip(*np.broadcast_arrays(*tags), strict=True), block.stage):
            for index in versions[stage].find_invalid(terms, steps, block.max_unsaved_steps * (stage > block.stage)):
                text = f"names term {terms[index]}, step {steps[index]} of stage {stage}, which is not a valid version"
                _report_batch(plan, block.stage, findings, batches[index], text)


def _report_batch(plan: Plan, stage: int, findings: Findings, batch: int, text: str) -> None:
    findings.add_violation("P2", stage, f"the gradient of {plan.describe_batches([batch])} {text}")
