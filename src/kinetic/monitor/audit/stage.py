"""Replays one stage's chain of step record blocks, and compares the result with every saved state."""

from array import array
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import islice
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap

from kinetic.job.record import EarlierLimit
from kinetic.monitor.audit.block_index import Chain
from kinetic.monitor.audit.feedback import FeedbackAuditor
from kinetic.monitor.audit.report import Finding, Findings, Promise, StageAudit, UnverifiedRange
from kinetic.monitor.audit.tags import SavedVersions, TagRanges, read_tags
from kinetic.protocol.ledger import count_microbatches, decode_ids
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import Commit, CommitId, StageState
from kinetic.protocol.version_format import StoredBlock

_NAMED_BATCHES_MAX = 3


def describe_batches(plan: Plan, batches: BitMap) -> str:
    """Name the first few of `batches` by their microbatch ids."""
    named = [batch for batch in islice(batches, _NAMED_BATCHES_MAX) if batch < plan.batch_count]
    if not named:
        return f"batch {batches.min()}"
    return plan.describe_batches(named) + (f" ({len(batches):,} batches in all)" if len(batches) > len(named) else "")


@dataclass(slots=True)
class BufferExcess:
    """The most by which a stage's recorded buffers exceeded their limit."""

    stage: int
    format_version: int  # of the records; earlier releases had wider bounds
    byte_count: int = 0
    limit: int = 0
    step: int = 0
    has_awaited_batches: bool = False  # in records of format 1, some batch was applied only after its feedback


class _Ledger:
    def __init__(self, plan: Plan, stage: int, findings: Findings, promise: Promise, verb: str) -> None:
        self._plan, self._stage, self._findings, self._verb = plan, stage, findings, verb
        self._promise = promise
        self._batches = BitMap()
        self.recorded_count = 0  # of microbatches

    def add_batches(self, batches: list[int], commit_id: CommitId) -> BitMap:
        if not batches:
            return BitMap()
        added = BitMap(array("I", batches))
        if len(added) != len(batches) or added.intersect(self._batches):
            repeated = (added & self._batches) | BitMap(batch for batch, n in Counter(batches).items() if n > 1)
            self.report_batches(repeated, f"{self._verb} twice, in commit {commit_id.term}-{commit_id.number}")
        self._batches |= added
        self.recorded_count += count_microbatches(self._plan, added) - self._plan.first_microbatch
        return added

    def check_saved(self, data: bytes, step: int, *, is_exact: bool) -> None:
        """Compare with a saved ledger and adopt it. After missing records, it need only be a superset."""
        saved = decode_ids(data)
        if saved != self._batches:
            if lost := self._batches - saved:
                self.report_batches(lost, f"{self._verb} earlier, but missing from the ledger of step {step}")
            if is_exact and (unrecorded := saved - self._batches):
                self.report_batches(unrecorded, f"in the ledger of step {step}, but {self._verb} by no record")
        self._batches = saved

    def select_batches(self, batches: BitMap) -> BitMap:
        return self._batches & batches

    def remove_batches(self, batches: BitMap) -> None:
        self._batches -= batches

    def report_batches(self, batches: BitMap, text: str) -> None:
        self._findings.add_violation(self._promise, self._stage, f"{describe_batches(self._plan, batches)}: {text}")


class StageReplay(NamedTuple):
    result: StageAudit
    findings: Findings
    versions: SavedVersions
    tag_ranges: TagRanges
    buffer_excesses: list[BufferExcess]
    damaged_block_count: int


def replay_stage(
    plan: Plan,
    stage: int,
    chain: Chain,
    newest: Commit,
    newest_term: int,
    pins: Iterable[Commit],
    earlier_limits: Sequence[EarlierLimit],
) -> StageReplay:
    """`pins` are the commits that checkpoints name."""
    if len(decode_ids(newest.state.applied)) == plan.batch_count:  # the term of the last step left no unsaved steps
        newest_term = newest.state.weights_term - 1
    auditor = _StageAuditor(plan, stage, SavedVersions(newest.state.step, newest_term), pins, earlier_limits)
    damaged_count = len(chain.locations)
    for block, format_version in chain.read_blocks():
        auditor.add_block(block, format_version)
        damaged_count -= 1
    return auditor.finish_replay(newest, damaged_count)


class _StageAuditor:
    def __init__(
        self,
        plan: Plan,
        stage: int,
        versions: SavedVersions,
        pins: Iterable[Commit],
        earlier_limits: Sequence[EarlierLimit],
    ) -> None:
        self._earlier_limits = earlier_limits
        self._plan, self._stage, self._versions, self._tag_ranges = plan, stage, versions, TagRanges()
        self._findings = findings = Findings()
        self._unchecked_pins: dict[CommitId, set[StageState]] = {}
        for pin in pins:
            self._unchecked_pins.setdefault(pin.id, set()).add(pin.state)
        self._applied = _Ledger(plan, stage, findings, "P1", "applied")
        self._fed_back = _Ledger(plan, stage, findings, "P2", "fed back")
        self._interim = _Ledger(plan, stage, findings, "P2", "given an interim gradient")  # until it is fed back
        self._feedback: FeedbackAuditor | None = None
        self._last_id: CommitId | None = None
        self._parent_step = 0  # before the last block of a leader
        self._step = self._sequence = self._weights_term = 0
        self._result = StageAudit(stage=stage)
        self._buffer_excesses: dict[tuple[int, int], BufferExcess] = {}  # by format version and limit

    def add_block(self, block: StoredBlock, format_version: int) -> None:
        if (term := block.transferred_term) and not (
            block.id.number == 1 and block.before.weights_term <= term < block.id.term
        ):  # Only a term's first commit can hold steps of an earlier leader.
            text = f"commit {block.id.term}-{block.id.number} cannot hold steps of term {term}"
            self._findings.add_violation("P1", self._stage, text)
        self._check_state(block.parent, block.before)
        if block.id.number:
            self._parent_step = block.before.step
        elif block.parent:
            self._versions.add_adoption(range(block.parent.term + 1, block.id.term), self._parent_step, self._step)
        for record in block.records:
            expected = self._step + bool(record.applied), self._sequence + 1
            self._step, self._sequence = record.step, record.sequence
            if (record.step, record.sequence) != expected:
                message = f"a record has step {record.step} and sequence {record.sequence}; expected {expected}"
                self._findings.add_violation("P1", self._stage, message)
            if record.applied:
                self._weights_term = block.weights_term
                self._versions.set_term(record.step, block.weights_term)
        self._measure_buffers(block, format_version)
        self._update_ledgers(block)
        self._last_id = block.id
        self._result.record_count += len(block.records)
        if feedback := self._feedback:
            if tags := read_tags(self._plan, block, self._findings):
                self._tag_ranges.add_tags(tags, block.max_unsaved_steps)
            feedback.check_block(block, tags, self._get_staleness_limit(block, format_version))
            self._result.peak_staleness_steps = max(self._result.peak_staleness_steps, feedback.peak_staleness_steps)

    def finish_replay(self, newest: Commit, damaged_count: int) -> StageReplay:
        self._check_state(newest.id, newest.state)
        if self._feedback:
            self._feedback.check_state(newest.state)
        for commit_id in self._unchecked_pins:
            message = f"a checkpoint names commit {commit_id.term}-{commit_id.number}, which was never acknowledged"
            self._findings.add_violation("P5", self._stage, message)
        self._result.saved_step = newest.state.step
        self._result.applied_microbatches = self._applied.recorded_count
        self._result.fed_back_microbatches = self._fed_back.recorded_count
        self._result.interim_microbatches = self._interim.recorded_count
        excesses = list(self._buffer_excesses.values())
        return StageReplay(self._result, self._findings, self._versions, self._tag_ranges, excesses, damaged_count)

    def _get_staleness_limit(self, block: StoredBlock, format_version: int) -> int:
        """Return the lower of the job's K for the block's term and the K that its leader has claimed."""
        if format_version < 4:  # The job record did not keep the values that a resume had changed.
            return block.max_staleness_steps
        limits = (limit for limit in self._earlier_limits if block.id.term <= limit.last_terms[self._stage])
        return min(block.max_staleness_steps, (next(limits, None) or self._plan).max_staleness_steps)

    def _measure_buffers(self, block: StoredBlock, format_version: int) -> None:
        peak_bytes, step = max(((record.buffer_bytes, record.step) for record in block.records), default=(0, 0))
        self._result.peak_buffer_bytes = max(self._result.peak_buffer_bytes, peak_bytes)
        key = format_version, block.buffer_bytes
        if (byte_count := peak_bytes - block.buffer_bytes) > 0:
            excess = self._buffer_excesses.setdefault(key, BufferExcess(self._stage, format_version))
            if byte_count > excess.byte_count:
                excess.byte_count, excess.limit, excess.step = byte_count, block.buffer_bytes, step
        if format_version == 1 and key in self._buffer_excesses:
            fed_back = BitMap()
            for record in block.records:
                fed_back.update(record.fed_back)
                if (applied := BitMap(record.applied)).intersect(fed_back) or self._fed_back.select_batches(applied):
                    self._buffer_excesses[key].has_awaited_batches = True

    def _update_ledgers(self, block: StoredBlock) -> None:
        """A record does not order its own changes, so a batch may have every kind of gradient in one."""
        applied: list[int] = []
        interim: list[int] = []
        fed_back: list[int] = []
        earlier_fed_back: set[int] = set()
        late_interim = BitMap()
        for record in block.records:
            applied += record.applied
            if record.interim or record.fed_back:
                late_interim.update(earlier_fed_back.intersection(record.interim))
                earlier_fed_back.update(record.fed_back)
                interim += record.interim
                fed_back += record.fed_back
        self._applied.add_batches(applied, block.id)
        if late := late_interim | self._fed_back.select_batches(self._interim.add_batches(interim, block.id)):
            self._fed_back.report_batches(late, "given an interim gradient after the true one")
        self._interim.remove_batches(self._fed_back.add_batches(fed_back, block.id))

    def _check_state(self, commit_id: CommitId | None, state: StageState) -> None:
        """Check the saved state of `commit_id`, which is None for the state from which the run started."""
        is_contiguous = commit_id is not None and commit_id == self._last_id
        self._applied.check_saved(state.applied, state.step, is_exact=is_contiguous)
        self._fed_back.check_saved(state.fed_back, state.step, is_exact=is_contiguous)
        if not is_contiguous:
            self._interim.remove_batches(decode_ids(state.fed_back))
        self._interim.check_saved(state.interim, state.step, is_exact=is_contiguous)
        pins = self._unchecked_pins.pop(commit_id, ()) if commit_id else ()
        if any(replace(pin, lineage=state.lineage) != state for pin in pins):  # A block omits the lineage.
            message = f"a checkpoint's state differs from the saved state of step {state.step}"
            self._findings.add_violation("P5", self._stage, message)
        saved = state.weights_term, state.step, state.sequence
        replayed = self._weights_term, self._step, self._sequence
        if saved != replayed if is_contiguous else state.step < self._step or state.sequence < self._sequence:
            message = f"a version has (term, step, sequence) {saved}, but the records before it end at {replayed}"
            self._findings.add_violation("P1", self._stage, message)
        if not is_contiguous:
            self._restart_replay(commit_id, state)
        self._weights_term, self._step, self._sequence = saved

    def _restart_replay(self, commit_id: CommitId | None, state: StageState) -> None:
        if commit_id:
            self._findings.unverified_ranges.append(UnverifiedRange(self._stage, self._step, state.step))
            self._versions.mark_unknown(self._step + bool(self._last_id), state.step)
            for pin_id in [pin for pin in self._unchecked_pins if (self._last_id or (0, 0)) <= pin < commit_id]:
                del self._unchecked_pins[pin_id]
                message = f"the records of a checkpoint's commit {pin_id.term}-{pin_id.number} are missing"
                self._findings.unverified_checks.append(Finding("P5", self._stage, message))
        self._versions.set_term(state.step, state.weights_term)
        if self._plan.has_predictor(self._stage):
            self._feedback = FeedbackAuditor(self._stage, self._findings, state, is_root=commit_id is None)
