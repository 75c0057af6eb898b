"""Writes acknowledged step records as JSON Lines, with microbatch ids. docs/monitoring.md defines the format."""

from typing import IO

import msgspec

from kinetic.job.record import Job
from kinetic.protocol.records import TAG, RecordBlock, get_short_term

_FORMAT_VERSION = 1


class RecordWriter:
    def __init__(self, file: IO[bytes], job: Job) -> None:
        self._file, self._plan = file, job.plan
        self._write_line(
            type="run",
            format_version=_FORMAT_VERSION,
            run_id=job.run_id,
            rule=job.plan.rule,
            stage_count=job.plan.stage_count,
            first_microbatch=job.plan.first_microbatch,
            microbatch_count=job.plan.microbatch_count,
        )

    def write_block(self, block: RecordBlock) -> None:
        plan = self._plan
        for record in block.records:
            uses_predictor = bool(record.applied) and plan.has_predictor(block.stage)
            self._write_line(
                type="step" if record.applied else "feedback",
                stage=block.stage,
                term=get_short_term(block.id.term),
                commit=block.id.number,
                weights_term=get_short_term(block.weights_term),
                step=record.step,
                sequence=record.sequence,
                applied=[microbatch for batch in record.applied for microbatch in plan.get_microbatch_ids(batch)],
                used_feedback_step=record.used_feedback_step if uses_predictor else None,
                fed_back=self._describe_gradients(block.stage, record.fed_back, record.tags),
                interim=[microbatch for batch in record.interim for microbatch in plan.get_microbatch_ids(batch)],
                buffer_bytes=record.buffer_bytes,
                buffer_bytes_max=block.buffer_bytes,
                max_staleness_steps=block.max_staleness_steps,
            )

    def _describe_gradients(self, stage: int, batches: list[int], tags: list[bytes]) -> list[dict[str, object]]:
        return [
            {"microbatches": list(self._plan.get_microbatch_ids(batch)), "tags": _decode_tags(stage, data)}
            for batch, data in zip(batches, tags, strict=False)
        ]

    def _write_line(self, **fields: object) -> None:
        self._file.write(msgspec.json.encode(fields) + b"\n")


def _decode_tags(first_stage: int, data: bytes) -> list[tuple[int, ...]]:
    return [(first_stage + index, *TAG.unpack_from(data, index * TAG.size)) for index in range(len(data) // TAG.size)]
