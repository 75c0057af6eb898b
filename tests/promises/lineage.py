"""Replays the step records from the oldest available block to each stage's final commit record.

It shares no logic with `kinetic audit`, and adds what only an observer knows: the commits that clients saw.
"""

import zlib
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field

import msgspec
import numpy as np
from pyroaring import BitMap

from kinetic.protocol.plan import Plan
from kinetic.protocol.records import Commit, CommitId, RecordBlock
from kinetic.protocol.version_format import decode_block

Violation = tuple[str, str]  # the promise, and a description


@dataclass
class Lineage:
    """The ancestors of a stage's final commit, oldest first."""

    blocks: list[RecordBlock]
    terms: dict[int, int] = field(default_factory=dict)  # the low 32 bits of the term in which each step was made
    staleness_steps_max: int = 0
    buffer_excess_bytes: int = 0  # the most that a buffer held above `buffer_bytes`
    interim_count: int = 0
    rolled_back_count: int = 0  # true gradients with a tag whose weights were rolled back afterwards

    @property
    def is_whole(self) -> bool:
        return bool(self.blocks) and self.blocks[0].parent is None


def build_lineages(encoded_blocks: Iterable[bytes], commits: Mapping[int, Commit]) -> dict[int, Lineage]:
    blocks: dict[tuple[int, CommitId | None], RecordBlock] = {}
    for data in encoded_blocks:
        try:
            block = decode_block(data)
        except (zlib.error, msgspec.DecodeError):
            continue  # a damaged copy; if no other exists, the lineage is reported as partial
        blocks[block.stage, block.id] = block
    lineages = {}
    for stage, commit in commits.items():
        ancestors, ancestor = [], blocks.get((stage, commit.id))
        while ancestor:
            ancestors.append(ancestor)
            ancestor = blocks.get((stage, ancestor.parent))
        lineages[stage] = Lineage(ancestors[::-1])
    return lineages


def get_forward_step(tags: bytes) -> int:
    return int.from_bytes(tags[4:8], "little")


def replay_lineage(plan: Plan, stage: int, lineage: Lineage, seen: Mapping[CommitId, Commit]) -> Iterator[Violation]:
    """Check exactly-once ledgers, staleness, and that each commit in `seen` is an ancestor with the state it showed."""
    if not lineage.blocks:
        return
    first = lineage.blocks[0].before
    applied, fed_back = BitMap.deserialize(first.applied), BitMap.deserialize(first.fed_back)
    interim = BitMap.deserialize(first.interim)
    step, sequence, feedback_step = first.step, first.sequence, first.feedback_step
    lineage.terms[step] = first.weights_term % 2**32
    for block in lineage.blocks:
        name = f"stage {stage}, commit {tuple(block.id)}"
        if block.parent and block.parent.term < block.id.term and block.parent.term % 2**32 >= block.id.term % 2**32:
            yield "P2", f"{name}: the low 32 bits of its term, which tags hold, do not exceed those of its parent's"
        for record in block.records:
            step, sequence = step + bool(record.applied), sequence + 1
            if (record.step, record.sequence) != (step, sequence):
                yield "P1", f"{name}: step and sequence are {record.step, record.sequence}; expected {step, sequence}"
            if record.applied:
                lineage.terms[step] = block.weights_term % 2**32
            if record.applied and plan.has_predictor(stage):
                staleness_steps = step - record.used_feedback_step
                lineage.staleness_steps_max = max(lineage.staleness_steps_max, staleness_steps)
                if staleness_steps > block.max_staleness_steps:
                    yield "P3", f"{name}: step {step} used a predictor that was {staleness_steps} steps stale"
                if record.used_feedback_step > feedback_step:
                    yield "P3", f"{name}: step {step} claims feedback of step {record.used_feedback_step}, unrecorded"
            if any(batch in fed_back for batch in record.interim):
                yield "P2", f"{name}: one of the batches {record.interim} got an interim gradient after its true one"
            lineage.interim_count += len(record.interim)
            for promise, ledger, batches in (
                ("P1", applied, record.applied),
                ("P2", fed_back, record.fed_back),
                ("P2", interim, record.interim),
            ):
                expected_count = len(ledger) + len(batches)
                ledger.update(batches)
                if len(ledger) != expected_count:
                    yield promise, f"{name}: one of the batches {batches} is recorded twice"
            if list(map(len, record.tags)) != [8 * (plan.stage_count - stage)] * len(record.fed_back):
                yield "P2", f"{name}: the feedback of batches {record.fed_back} lacks version tags"
            feedback_step = max([feedback_step, *map(get_forward_step, record.tags)])
            lineage.buffer_excess_bytes = max(lineage.buffer_excess_bytes, record.buffer_bytes - block.buffer_bytes)
        if commit := seen.get(block.id):
            state = commit.state
            ledgers = map(BitMap.deserialize, (state.applied, state.fed_back, state.interim))
            expected = step, sequence, applied, fed_back, interim - fed_back
            if (state.step, state.sequence, *ledgers) != expected:
                yield "P1", f"{name}: the state that a client saw differs from the replayed step records"
    ancestor_ids = {block.id for block in lineage.blocks}
    for commit_id in seen.keys() - ancestor_ids:
        if lineage.is_whole or commit_id > lineage.blocks[0].id:
            yield "P1", f"stage {stage}: saved commit {tuple(commit_id)} is not an ancestor of the final commit record"


def check_tags(plan: Plan, lineages: Mapping[int, Lineage], *, is_complete: bool) -> Iterator[Violation]:
    """Check that each tag names saved weights, or unsaved ones of an ended term. Call it after `replay_lineage`."""
    for stage, lineage in lineages.items():
        tag_count = plan.stage_count - stage
        all_tags = (tags for block in lineage.blocks for record in block.records for tags in record.tags)
        data = b"".join(tags for tags in all_tags if len(tags) == 8 * tag_count)
        matrix = np.frombuffer(data, "<u8").reshape(-1, tag_count)
        is_rolled_back = np.zeros(len(matrix), bool)
        for offset, column in enumerate(matrix.T):
            terms = lineages[stage + offset].terms if stage + offset in lineages else {}
            for tag in np.unique(column).tolist():
                step, term = divmod(tag, 2**32)
                if is_complete and terms and step > max(terms) and term >= terms[max(terms)]:
                    yield "P2", f"stage {stage}: tag {term, step} is past the last step of stage {stage + offset}"
                # A step outside the replayed range is unknown: commit records are not read at one instant.
                if terms.get(step, term) == term:
                    continue
                is_rolled_back |= column == tag
                base_step = step - plan.max_unsaved_steps
                # A stage's own weights are rolled back together with its predictor.
                if not offset or term > terms[step] or (base_step and terms.get(base_step, term) > term):
                    yield "P2", f"stage {stage}: tag {term, step} names weights that stage {stage + offset} never had"
        lineage.rolled_back_count = int(is_rolled_back.sum())
