"""Check an observer's record against the promises, and measure gaps in saved progress and resource use.

python -m tests.promises.check DIR
"""

import argparse
import itertools
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from pyroaring import BitMap

from kinetic.protocol.records import STANDBY_SLOT, Commit, CommitId
from tests.promises import events
from tests.promises.lineage import Violation, build_lineages, check_tags, replay_lineage

MIB = 2**20
REPORTED_GAP_SECONDS = 0.75
FINAL_GAP_SECONDS_MAX = 20.0  # the faults have stopped by the end of the record, so training must have resumed
USAGE_INTERVAL_COUNT = 10
LEVEL_RATIO_MAX = 1.1

E = TypeVar("E", bound=events.Event)


@dataclass(frozen=True)
class Limits:
    rss_overhead_mib: float | None = None  # allowed in addition to buffer_bytes
    gap_s: float | None = None
    requires_level_usage: bool = False


class Checker:
    def __init__(self, record: list[events.Event], limits: Limits) -> None:
        self._record, self._limits = record, limits
        (start,) = self._select_events(events.Start)
        if start.record_version != events.RECORD_VERSION:
            raise ValueError(f"the record has version {start.record_version}; expected {events.RECORD_VERSION}")
        self._plan, self._started_at = start.plan, start.time
        self._admission_bytes = start.admission_bytes
        self._stages = range(start.plan.stage_count)
        self._seen: dict[int, dict[CommitId, Commit]] = defaultdict(dict)
        self.figures: dict[str, Any] = {"start_time": start.time}
        self.unchecked: list[str] = []

    def find_violations(self) -> Iterator[Violation]:
        yield from self._check_commit_records()
        yield from self._check_status()
        yield from self._check_end()
        yield from self._check_bounds()
        yield from self._check_checkpoints()
        yield from self._check_gaps()
        yield from self._check_usage()
        failures = self._select_events(events.Failure)
        self.figures["failed_request_counts"] = Counter(failure.sampler for failure in failures)
        for failure in failures:
            if not failure.is_expected:
                yield "client", f"{failure.sampler}: {failure.message}"

    def _select_events(self, event_type: type[E]) -> list[E]:
        return [event for event in self._record if isinstance(event, event_type)]

    def _check_commit_records(self) -> Iterator[Violation]:
        """Each read is linearizable and starts after the previous one has ended, so nothing may decrease."""
        commit_records: dict[int, events.CommitRecordChange] = {}
        ledgers = {stage: (BitMap(), BitMap(), BitMap()) for stage in self._stages}
        copy_counts: dict[tuple[int, int, CommitId], int] = {}  # the most so far, by stage, epoch and version
        pins: dict[int, tuple[Commit, ...]] = {}  # the newest, by stage
        for poll in self._select_events(events.Poll):
            complete = ledgers[0][2]  # of the previous poll, because one poll is not a snapshot
            for commit_record in poll.changes:
                stage, commit, previous = (
                    commit_record.stage,
                    commit_record.commit,
                    commit_records.get(commit_record.stage, commit_record),
                )
                name = f"stage {stage} at {poll.time:.2f}"
                commit_records[stage] = commit_record
                pins |= {} if commit_record.pins is None else {stage: commit_record.pins}
                if commit_record.term < previous.term or (previous.commit and not commit):
                    yield "P1", f"{name}: the commit record regressed from {previous} to {commit_record}"
                if not commit:
                    continue
                old, new = (previous.commit or commit), commit
                if new.id < old.id or new.state.step < old.state.step or new.state.sequence < old.state.sequence:
                    yield "P1", f"{name}: saved step {old.state.step} of {old.id} became {new.state.step} of {new.id}"
                sets = tuple(map(BitMap.deserialize, (new.state.applied, new.state.fed_back, new.state.complete)))
                for promise, before, after in zip(("P1", "P2", "P1"), ledgers[stage], sets, strict=True):
                    if not before <= after:
                        yield promise, f"{name}: the saved batches {list(before - after)[:8]} were lost"
                ledgers[stage] = sets
                for saved in (commit, *(commit_record.pins or ())):
                    known = self._seen[stage].setdefault(saved.id, saved)
                    if (known.sha256, known.state) != (saved.sha256, saved.state):  # a pin's locations may change
                        yield "P1", f"{name}: {saved.id} names two different versions"
                    # A recovery saves only the commit again, and lists the disks on which each pin has survived.
                    # Its leader repairs such a pin, which never loses a copy again.
                    key, expected_count = (stage, commit_record.epoch, saved.id), self._plan.durable_copies
                    if saved is not commit and saved.id.term < commit_record.epoch:
                        expected_count = min(expected_count, copy_counts.get(key, 1))
                    copy_counts[key] = max(len(set(saved.locations)), copy_counts.get(key, 1))
                    if len(set(saved.locations)) < expected_count:
                        yield "P1", f"{name}: {saved.id} was acknowledged with the copies {saved.locations}"
            for stage, (applied, fed_back, _) in ledgers.items():
                if not complete <= (applied & fed_back if self._plan.has_predictor(stage) else applied):
                    yield "P4", f"stage {stage} at {poll.time:.2f}: a batch is complete but not saved at this stage"
        for stage, stage_pins in pins.items():
            for pin in stage_pins:
                if len(set(pin.locations)) < self._plan.durable_copies:
                    yield "P1", f"stage {stage}: pin {pin.id} still has only the copies {pin.locations} at the end"
        self.figures["seen_commit_count"] = sum(map(len, self._seen.values()))
        changes = (commit_record for poll in self._select_events(events.Poll) for commit_record in poll.changes)
        self.figures["guest_term_count"] = len(
            {(commit_record.stage, commit_record.term) for commit_record in changes if commit_record.is_led_by_guest}
        )
        self.figures["final_terms"] = [
            commit_records[stage].term if stage in commit_records else 0 for stage in self._stages
        ]
        self.figures["complete_batch_count"] = len(ledgers[0][2])

    def _check_status(self) -> Iterator[Violation]:
        def list_counters(status: dict[str, Any]) -> dict[str, int]:
            counters = {name: status[name] for name in ("completed_microbatches", "saved_microbatches")}
            for index, stage in enumerate(status["stages"]):
                counters |= {f"stages[{index}].{name}": stage[name] or 0 for name in ("term", "saved_step")}
            return counters

        # Until a restored store is rebuilt, `status` shows that store's old counters and says so.
        samples = [
            item
            for item in self._select_events(events.StatusSample)
            if "must be rebuilt" not in (item.status.get("reason") or "")
        ]
        self.figures["status_count"] = len(samples)
        if not samples:
            self.unchecked.append("status: the record has no sample")
        for before, after in itertools.pairwise(samples):
            counters = list_counters(after.status)
            for name, value in list_counters(before.status).items():
                if counters[name] < value:
                    yield "P1", f"status at {after.time:.2f}: {name} regressed from {value} to {counters[name]}"
        for sample, end in itertools.product(samples[-1:], self._select_events(events.End)):
            for stage, commit in end.commits.items():
                if (saved_step := sample.status["stages"][stage]["saved_step"] or 0) > commit.state.step:
                    yield "P1", f"stage {stage}: status showed saved_step {saved_step}, above {commit.state.step}"

    def _check_end(self) -> Iterator[Violation]:
        for sample in self._select_events(events.VersionSample):
            self._seen[sample.stage].setdefault(sample.commit.id, sample.commit)
            if not sample.is_finite:
                yield "finite", f"stage {sample.stage}: {sample.commit.id} holds a NaN or infinity"
        ends = self._select_events(events.End)
        if not ends:
            yield "client", "the record has no final state: the observer was killed, or the store did not answer"
            return
        end = ends[-1]
        self.figures |= {"duration_s": round(end.time - self._started_at, 1), "is_complete": end.is_complete}
        if end.job_failure:
            yield "progress", f"the job failed at {end.job_failure}"
        encoded_blocks = (block for event in self._select_events(events.Blocks) for block in event.blocks)
        lineages = build_lineages(encoded_blocks, end.commits)
        for stage, commit in end.commits.items():
            if stage not in end.readable_stages:
                yield "P1", f"stage {stage}: no valid copy of the final commit record {commit.id} could be read"
            self._seen[stage].setdefault(commit.id, commit)
            lineage = lineages[stage]
            yield from replay_lineage(self._plan, stage, lineage, self._seen[stage])
            yield from self._check_buffer(stage, lineage.buffer_excess_bytes)
            if not lineage.is_whole:
                step = lineage.blocks[0].before.step if lineage.blocks else commit.state.step
                self.unchecked.append(f"stage {stage}: the step records before step {step} were not available")
            is_fed_back = len(BitMap.deserialize(commit.state.fed_back)) == self._plan.batch_count
            is_applied = len(BitMap.deserialize(commit.state.applied)) == self._plan.batch_count
            if end.is_complete and not (is_applied and (is_fed_back or not self._plan.has_predictor(stage))):
                yield "P4", f"stage {stage}: the job is complete, but a batch was dropped"
        yield from check_tags(self._plan, lineages, is_complete=end.is_complete)
        self.figures["replayed_commit_count"] = sum(len(lineage.blocks) for lineage in lineages.values())
        self.figures["interim_batch_count"] = sum(lineage.interim_count for lineage in lineages.values())
        self.figures["rolled_back_tag_count"] = sum(lineage.rolled_back_count for lineage in lineages.values())
        self.figures["staleness_steps_max"] = max((item.staleness_steps_max for item in lineages.values()), default=0)

    def _check_buffer(self, stage: int, excess_bytes: int) -> Iterator[Violation]:
        text = f"stage {stage}: a buffer held {excess_bytes} bytes more than buffer_bytes"
        if excess_bytes > 0 and self._admission_bytes is None:
            self.unchecked.append(f"{text}, and the size of a batch of this model is unknown")
        elif self._admission_bytes and excess_bytes > max(0, self._admission_bytes[stage] - self._plan.buffer_bytes):
            yield "P4", f"{text}; one batch and its weights take {self._admission_bytes[stage]}"

    def _check_bounds(self) -> Iterator[Violation]:
        plan, samples = self._plan, self._select_events(events.StageSample)
        for sample in samples:
            if plan.has_predictor(sample.stage) and sample.step - sample.feedback_step > plan.max_staleness_steps:
                yield "P3", f"stage {sample.stage}: step {sample.step} has feedback of step {sample.feedback_step}"
        replicas = [replica for sample in samples for replica in sample.replicas]
        buffer_bytes = max((replica.buffer_bytes for replica in replicas), default=0)
        measured_rss = [usage.rss_bytes or 0 for usage in self._select_events(events.Usage)]
        rss_bytes = max([0, *measured_rss, *(replica.peak_rss_bytes for replica in replicas)])
        for stage in self._stages:
            byte_counts = (item.buffer_bytes for sample in samples if sample.stage == stage for item in sample.replicas)
            yield from self._check_buffer(stage, max(byte_counts, default=0) - plan.buffer_bytes)
        overhead_mib = self._limits.rss_overhead_mib
        if overhead_mib is not None and rss_bytes > plan.buffer_bytes + overhead_mib * MIB:
            yield "P4", f"a worker's RSS was {rss_bytes / MIB:.0f} MiB, above buffer_bytes + {overhead_mib} MiB"
        self.figures |= {"buffer_mib_max": round(buffer_bytes / MIB, 1), "rss_mib_max": round(rss_bytes / MIB, 1)}
        for name in ("forward_count", "interim_count", "restart_count", "replay_count"):
            self.figures[name] = 0
            latest: Counter[tuple[str, int]] = Counter()
            for replica in replicas:  # a counter restarts from 0 with its process, and a guest has its own
                key = replica.worker_id, replica.slot
                value, previous = getattr(replica, name), latest[key]
                self.figures[name] += value - previous if value >= previous else value
                latest[key] = value
        self.figures["guest_sample_count"] = sum(replica.slot == STANDBY_SLOT for replica in replicas)
        self.figures["shedding_sample_count"] = sum(replica.is_shedding for replica in replicas)

    def _check_checkpoints(self) -> Iterator[Violation]:
        samples = self._select_events(events.CheckpointSample)
        self.figures["checkpoint_count"] = len(samples)
        self.figures["checkpoint_wait_s_max"] = round(max((sample.wait_seconds for sample in samples), default=0), 1)
        if not samples:
            self.unchecked.append("checkpoints: the record has no sample")
        self.figures["checkpoint_losses"] = [round(sample.exported_metrics["loss"], 3) for sample in samples]
        for sample in samples:
            name = f"checkpoint {sample.name}"
            batch_count = -((self._plan.first_microbatch - sample.microbatch_count) // self._plan.batch_microbatches)
            for stage in self._stages:
                if BitMap.deserialize(sample.applied[stage]) != BitMap(range(batch_count)):
                    yield "P5", f"{name}: stage {stage} has not applied exactly the ids below {sample.microbatch_count}"
                if sample.reloaded_digests[stage] != sample.exported_digests[stage]:
                    yield "P5", f"{name}: stage {stage} reloads to other tensors"
                if sample.pinned_digests[stage] not in (None, sample.exported_digests[stage]):
                    yield "P5", f"{name}: stage {stage} differs from its pinned version file"
            if missing_count := sample.pinned_digests.count(None):
                self.unchecked.append(f"{name}: {missing_count} pinned version files were unreachable for comparison")
            if sample.exported_metrics != sample.reloaded_metrics:
                yield "P5", f"{name}: held-out {sample.exported_metrics} became {sample.reloaded_metrics} on reload"
            if not sample.is_finite:
                yield "finite", f"{name} holds a NaN or infinity"

    def _check_gaps(self) -> Iterator[Violation]:
        """A gap is the time between two polls that saw a stage's saved step rise, until it has applied every batch."""
        progress: dict[int, tuple[int, float]] = {}  # each unfinished stage's saved step, and when it was first seen
        gaps: list[tuple[float, int, float]] = []
        polls = self._select_events(events.Poll)
        for poll in polls:
            for commit_record in poll.changes:
                step, changed_at = progress.get(commit_record.stage, (0, poll.time))
                if commit_record.commit and commit_record.commit.state.step > step:
                    gaps.append((changed_at, commit_record.stage, poll.time - changed_at))
                    progress[commit_record.stage] = commit_record.commit.state.step, poll.time
                    if len(BitMap.deserialize(commit_record.commit.state.applied)) == self._plan.batch_count:
                        del progress[commit_record.stage]
        open_gaps = [(changed_at, stage, polls[-1].time - changed_at) for stage, (_, changed_at) in progress.items()]
        gaps += open_gaps
        self.figures["gap_s_max"] = [
            round(max((seconds for _, other, seconds in gaps if other == stage), default=0), 2)
            for stage in self._stages
        ]
        self.figures["gap_s_at_end"] = round(max((seconds for _, _, seconds in open_gaps), default=0), 2)
        for _, stage, seconds in open_gaps:
            if seconds > FINAL_GAP_SECONDS_MAX:
                yield "progress", f"stage {stage} had saved no step for {seconds:.0f} s when the record ended"
        intervals = (after.time - before.time for before, after in itertools.pairwise(polls))
        self.figures["poll_interval_s_max"] = round(max(intervals, default=0), 2)
        self.figures["gaps"] = [
            {"start_time": round(start_time, 2), "stage": stage, "seconds": round(seconds, 2)}
            for start_time, stage, seconds in sorted(gaps)
            if seconds >= REPORTED_GAP_SECONDS
        ]
        for stage, seconds in enumerate(self.figures["gap_s_max"]):
            if self._limits.gap_s is not None and seconds > self._limits.gap_s:
                yield "progress", f"stage {stage} saved no step for {seconds} s; the limit is {self._limits.gap_s} s"

    def _check_usage(self) -> Iterator[Violation]:
        samples = sorted(self._select_events(events.Usage), key=lambda sample: sample.time)
        if not samples:
            self.unchecked.append("disk use: no worker was on the observer's machine")
            return
        interval_s = (samples[-1].time - samples[0].time + 1e-3) / USAGE_INTERVAL_COUNT
        for name in ("disk", "rss"):
            peaks = [0.0] * USAGE_INTERVAL_COUNT
            for sample in samples:
                index = int((sample.time - samples[0].time) / interval_s)
                peaks[index] = max(peaks[index], round((getattr(sample, f"{name}_bytes") or 0) / MIB, 1))
            self.figures[f"{name}_mib_over_time"] = peaks
            early, late = max(peaks[: USAGE_INTERVAL_COUNT // 2]), max(peaks[USAGE_INTERVAL_COUNT // 2 :])
            if self._limits.requires_level_usage and late > LEVEL_RATIO_MAX * early:
                yield "resources", f"peak {name} use grew from {early} MiB to {late} MiB in the second half"


def create_report(directory: Path, limits: Limits) -> dict[str, Any]:
    checker = Checker(events.read_events(directory), limits)
    violations = [f"{promise}: {text}" for promise, text in checker.find_violations()]
    return {"violations": violations, "unchecked": checker.unchecked, **checker.figures}


def write_report(directory: Path, limits: Limits) -> int:
    """Write report.json, print a summary, and return the exit code."""
    report = create_report(directory, limits)
    (directory / "report.json").write_text(json.dumps(report, indent=1) + "\n")
    for name, value in report.items():
        if name in ("violations", "unchecked", "gaps"):
            print(f"{name}: {len(value)}", *(value[:10] if name != "gaps" else ()), sep="\n  ")
        else:
            print(f"{name}: {json.dumps(value)}")
    return 1 if report["violations"] else 0


def add_limit_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--rss-overhead-mib", type=float, default=96.0, help="allowed RSS above buffer_bytes")
    parser.add_argument("--gap-s", type=float, help="fail if a stage saves no step for longer than this")
    parser.add_argument("--require-level-usage", action="store_true", help="fail if disk or memory use keeps growing")


def parse_limits(options: argparse.Namespace) -> Limits:
    return Limits(options.rss_overhead_mib, options.gap_s, options.require_level_usage)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, metavar="DIR")
    add_limit_arguments(parser)
    options = parser.parse_args()
    sys.exit(write_report(options.directory, parse_limits(options)))


if __name__ == "__main__":
    main()
