"""Times the audit on generated step records of the target run: `python -m benchmarks.audit_speed DIRECTORY`.

The default is 48 stages and 8 million microbatches, in 20,000 steps of 100 batches. Each block is on three disks.
"""

import argparse
import multiprocessing
import struct
import time
from functools import partial
from pathlib import Path

import numpy as np
import psutil
from pyroaring import BitMap

from kinetic.monitor.audit.auditor import audit_records
from kinetic.protocol.ledger import encode_ids
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import FORMAT_VERSION, Commit, CommitId, Head, Member, RecordBlock, StageState, StepRecord
from kinetic.protocol.version_format import encode_block

_STAGE_COUNT, _BATCHES_PER_STEP, _COPY_COUNT = 48, 100, 3
_STEPS_PER_BLOCK, _FEEDBACK_DELAY_STEPS, _REPLICA_COUNT = 3, 30, 20
_LATE_SHARE = 0.03  # of the forward passes at each stage, which use the next step's weights
_SEGMENT_BYTES = 4 << 20


def create_plan(step_count: int) -> Plan:
    return Plan(
        stage_count=_STAGE_COUNT,
        replica_count=_REPLICA_COUNT,
        rule="synthetic",
        first_microbatch=0,
        microbatch_count=4 * _BATCHES_PER_STEP * step_count,
        batch_microbatches=4,
        batches_per_step=_BATCHES_PER_STEP,
        max_staleness_steps=2000,
        max_unsaved_steps=2000,
        buffer_bytes=1 << 30,
        durable_copies=_COPY_COUNT,
        commit_seconds=0.25,
        failure_timeout_seconds=1.5,
    )


def create_tags(random: np.random.Generator, step: int, tag_count: int) -> list[bytes]:
    tags = np.ones((_BATCHES_PER_STEP, tag_count, 2), "<u4")
    tags[:, :, 1] = step + (random.random((_BATCHES_PER_STEP, tag_count)) < _LATE_SHARE)
    tags[0, 0, 1] = step + 1
    return [row.tobytes() for row in tags]


def write_stage(directory: Path, plan: Plan, stage: int) -> Commit:
    """Write the stage's segments, and return its last commit."""
    random, header = np.random.default_rng(stage), f"kinetic records {FORMAT_VERSION}\n".encode()
    state, parent, segment = StageState(weights_term=1), None, bytearray(header)
    sequence = feedback_step = 0

    def list_batches(step: int) -> list[int]:
        return (step * _BATCHES_PER_STEP + random.permutation(_BATCHES_PER_STEP)).tolist()

    end_step = plan.step_count + _FEEDBACK_DELAY_STEPS
    for number, first_step in enumerate(range(0, end_step, _STEPS_PER_BLOCK), 1):
        records, last_step = [], min(first_step + _STEPS_PER_BLOCK, end_step)
        for step in range(first_step, last_step):
            if (forward_step := step - _FEEDBACK_DELAY_STEPS) >= 0 and plan.has_predictor(stage):
                tags, sequence = create_tags(random, forward_step, _STAGE_COUNT - stage), sequence + 1
                records.append(
                    StepRecord(min(step, plan.step_count), sequence, [], 0, list_batches(forward_step), tags, 0)
                )
                feedback_step = forward_step + 1
            if step < plan.step_count:
                sequence += 1
                records.append(StepRecord(step + 1, sequence, list_batches(step), feedback_step, [], [], 1 << 20))
        data = encode_block(RecordBlock(stage, CommitId(1, number), parent, state, records, 2000, 1 << 30))
        segment += struct.pack("<I", len(data)) + data
        if len(segment) >= _SEGMENT_BYTES or last_step == end_step:
            (directory / f"{stage}-{number}.log").write_bytes(segment)
            segment = bytearray(header)
        parent, step_count = CommitId(1, number), min(last_step, plan.step_count)
        applied, fed_back = (encode_ids(BitMap(range(n * _BATCHES_PER_STEP))) for n in (step_count, feedback_step))
        state = StageState(1, step_count, sequence, feedback_step, applied, fed_back)
    return Commit(CommitId(1, number), "", tuple(map(str, range(_COPY_COUNT))), state)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the generated records")
    parser.add_argument("--steps", type=int, default=20_000)
    parser.add_argument("--processes", type=int, default=4, help="that generate the records")
    arguments = parser.parse_args()
    plan, directory = create_plan(arguments.steps), arguments.directory
    directory.mkdir(parents=True)
    with multiprocessing.Pool(arguments.processes) as pool:
        commits = pool.map(partial(write_stage, directory, plan), range(_STAGE_COUNT), 1)
    heads = {stage: Head(1, Member("", "", "", 0), commit) for stage, commit in enumerate(commits)}
    paths = sorted(directory.iterdir()) * _COPY_COUNT
    started_at, process_seconds = time.monotonic(), time.process_time()
    report = audit_records("generated", plan, heads, {}, map(Path.read_bytes, paths), list)
    print(
        f"{sum(stage.record_count for stage in report.stages):,} records,"
        f" {sum(path.stat().st_size for path in paths) / 1e9:.2f} GB read, verified: {report.is_verified},"
        f" {time.monotonic() - started_at:.1f} s, {time.process_time() - process_seconds:.1f} s of processor time,"
        f" RSS {psutil.Process().memory_info().rss >> 20} MiB"
    )


if __name__ == "__main__":
    main()
