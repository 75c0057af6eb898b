"""Generates the step records of the target run: 48 stages, 7.8 million microbatches in 1.95 million batches.

Steps are not aligned. From one stage to the next, 40% of the batches move to the step before or after, so neither ids
nor tags are regular. Every stage changes its leader twice, and 30% of the steps bring interim gradients.
"""

import struct
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from pyroaring import BitMap

from kinetic.protocol.ledger import encode_ids
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import FORMAT_VERSION, CommitId, RecordBlock, StageState, StepRecord
from kinetic.protocol.version_format import encode_block

_BLOCK_BATCHES = 250  # four commits a second at 1,000 batches a second
_INTERIM_DELAY_STEPS, _FEEDBACK_DELAY_STEPS = 5, 30
_SHIFT_STEPS_MAX = 3
_SEGMENT_BYTES = 4 << 20


def create_forward_steps(plan: Plan) -> np.ndarray:
    """Return the step of the weights with which each stage ran each batch, in the shape (batches, stages)."""
    random, shifts = np.random.default_rng(0), np.zeros(plan.batch_count, int)
    steps = np.empty((plan.batch_count, plan.stage_count), np.uint32)
    for stage in range(plan.stage_count):
        shifts = (shifts + random.choice([-1, 0, 0, 0, 1], len(shifts))).clip(-_SHIFT_STEPS_MAX, _SHIFT_STEPS_MAX)
        steps[:, stage] = (np.arange(len(shifts)) // plan.batches_per_step + shifts).clip(0, plan.step_count - 1)
    return steps


def iterate_blocks(plan: Plan, forward_steps: np.ndarray, stage: int) -> Iterator[tuple[RecordBlock, StageState]]:
    block_steps = max(1, _BLOCK_BATCHES // plan.batches_per_step)
    term_steps = (np.linspace(0.35, 0.45, plan.stage_count) * plan.step_count // block_steps).astype(int) * block_steps
    order = np.random.default_rng(stage).permutation(plan.batch_count)
    order = order[forward_steps[order, stage].argsort(kind="stable")]
    step_batches = np.split(order, np.bincount(forward_steps[:, stage]).cumsum()[:-1])
    applied, fed_back, interim = BitMap(), BitMap(), BitMap()
    state, parent, weights_term = StageState(weights_term=1), None, 1
    step = sequence = feedback_step = 0
    for number, first_index in enumerate(range(0, plan.step_count + _FEEDBACK_DELAY_STEPS, block_steps), 1):
        records, commit_id = [], CommitId(1 + first_index // int(term_steps[stage]), number)
        for index in range(first_index, first_index + block_steps):
            if 0 <= index - _FEEDBACK_DELAY_STEPS < plan.step_count and plan.has_predictor(stage):
                feedback_step, sequence = index - _FEEDBACK_DELAY_STEPS, sequence + 1
                batches = step_batches[feedback_step].tolist()
                steps = forward_steps[batches, stage:]
                tags = np.stack([1 + (steps.clip(1) - 1) // term_steps[stage:], steps], 2).astype("<u4")
                records.append(StepRecord(step, sequence, [], 0, batches, [row.tobytes() for row in tags], 0))
                if index % 1000 < 300 and index < plan.step_count:
                    records[-1].interim = step_batches[index - _INTERIM_DELAY_STEPS].tolist()
                fed_back.update(batches)
                interim = (interim | BitMap(records[-1].interim)) - BitMap(batches)
            if index < plan.step_count:
                step, sequence, weights_term = step + 1, sequence + 1, commit_id.term
                records.append(StepRecord(step, sequence, step_batches[index].tolist(), feedback_step, [], [], 1 << 20))
                applied.update(records[-1].applied)
        block = RecordBlock(stage, commit_id, parent, state, records, plan.max_staleness_steps, plan.buffer_bytes)
        ledgers = map(encode_ids, (applied, fed_back, interim))
        state = StageState(weights_term, step, sequence, feedback_step, *ledgers)
        parent = commit_id
        yield block, state


def write_segments(directory: Path, plan: Plan, forward_steps: np.ndarray, stage: int) -> tuple[CommitId, StageState]:
    """Write a stage's records as a worker's disk does, and return its last commit."""
    directory.mkdir(parents=True)
    segments: list[bytearray] = []
    for block, state in iterate_blocks(plan, forward_steps, stage):
        if not segments or len(segments[-1]) >= _SEGMENT_BYTES:
            segments.append(bytearray(f"kinetic records {FORMAT_VERSION}\n".encode()))
        data, last_commit = encode_block(block), (block.id, state)
        segments[-1] += struct.pack("<I", len(data)) + data
    for index, segment in enumerate(segments):
        (directory / f"{index:010d}.log").write_bytes(segment)
    return last_commit
