"""Replays one stage's chain of step record blocks, and compares the result with every saved state."""

from array import array
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import islice

from pyroaring import BitMap

from kinetic.monitor.audit.feedback import FeedbackAuditor, VersionTable
from kinetic.monitor.audit.report import Finding, Findings, Promise, StageAudit, UnverifiedRange
from kinetic.protocol.ledger import count_microbatches, decode_ids
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import Commit, CommitId, RecordBlock, StageState

# Tags are checked in chunks of this many batches, which amortizes the NumPy calls and fits the processor's cache.
_CHUNK_BATCHES = 2048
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
    is_legacy: bool  # in the records of releases up to 0.2.0, whose bound was wider
    byte_count: int = 0
    limit: int = 0
    step: int = 0
    has_awaited_batches: bool = False  # in those records, some batch was applied only after its feedback


class _Ledger:
    def __init__(self, plan: Plan, stage: int, findings: Findings, promise: Promise, verb: str) -> None:
        self._plan, self._stage, self._findings, self._verb = plan, stage, findings, verb
        self._promise = promise
        self._batches = BitMap()
        self.recorded_count = 0  # of microbatches

    def add_batches(self, batches: list[int], commit_id: CommitId) -> None:
        if not batches:
            return
        added = BitMap(array("I", batches))
        if len(added) != len(batches) or added.intersect(self._batches):
            repeated = (added & self._batches) | BitMap(batch for batch, n in Counter(batches).items() if n > 1)
            self._report_batches(repeated, f"{self._verb} twice, in commit {commit_id.term}-{commit_id.number}")
        self._batches |= added
        self.recorded_count += count_microbatches(self._plan, added) - self._plan.first_microbatch

    def check_saved(self, data: bytes, step: int, *, is_exact: bool) -> None:
        """Compare with a saved ledger and adopt it. After missing records, it need only be a superset."""
        saved = decode_ids(data)
        if saved != self._batches:
            if lost := self._batches - saved:
                self._report_batches(lost, f"{self._verb} earlier, but missing from the ledger of step {step}")
            if is_exact and (unrecorded := saved - self._batches):
                self._report_batches(unrecorded, f"in the ledger of step {step}, but {self._verb} by no record")
        self._batches = saved

    def contains_any(self, batches: list[int]) -> bool:
        return self._batches.intersect(BitMap(batches))

    def remove_batches(self, batches: Iterable[int]) -> None:
        if self._batches:
            self._batches -= BitMap(batches)

    def _report_batches(self, batches: BitMap, text: str) -> None:
        self._findings.add_violation(self._promise, self._stage, f"{describe_batches(self._plan, batches)}: {text}")


class StageAuditor:
    """The stages after this one must be in `versions` already. `pins` are the commits that checkpoints name."""

    def __init__(
        self, plan: Plan, stage: int, versions: VersionTable, findings: Findings, pins: Iterable[Commit]
    ) -> None:
        self._plan, self._stage, self._versions, self._findings = plan, stage, versions, findings
        self._unchecked_pins: dict[CommitId, set[StageState]] = {}
        for pin in pins:
            self._unchecked_pins.setdefault(pin.id, set()).add(pin.state)
        self._applied = _Ledger(plan, stage, findings, "P1", "applied")
        self._fed_back = _Ledger(plan, stage, findings, "P2", "fed back")
        self._interim = _Ledger(plan, stage, findings, "P2", "given an interim gradient")  # until it is fed back
        self._feedback: FeedbackAuditor | None = None
        self._chunk: list[RecordBlock] = []
        self._chunk_size = 0
        self._last_id: CommitId | None = None
        self._step = self._sequence = self._weights_term = 0
        self._result = StageAudit(stage=stage)
        self.buffer_excesses: dict[bool, BufferExcess] = {}  # by `is_legacy`

    def add_block(self, block: RecordBlock, *, is_legacy: bool) -> None:
        self._check_state(block.parent, block.before)
        applied: list[int] = []
        fed_back: list[int] = []
        interim: list[int] = []
        for record in block.records:
            expected = self._step + bool(record.applied), self._sequence + 1
            self._step, self._sequence = record.step, record.sequence
            if (record.step, record.sequence) != expected:
                message = f"a record has step {record.step} and sequence {record.sequence}; expected {expected}"
                self._findings.add_violation("P1", self._stage, message)
            if record.applied:
                self._weights_term = block.id.term
                self._versions.set_term(self._stage, record.step, block.id.term)
                applied += record.applied
            if record.interim:
                self._check_interim_order(record.interim, fed_back)
                interim += record.interim
            fed_back += record.fed_back
            if record.buffer_bytes > self._result.peak_buffer_bytes:
                self._result.peak_buffer_bytes = record.buffer_bytes
            if record.buffer_bytes > block.buffer_bytes:
                excess = self.buffer_excesses.setdefault(is_legacy, BufferExcess(self._stage, is_legacy))
                if (byte_count := record.buffer_bytes - block.buffer_bytes) > excess.byte_count:
                    excess.byte_count, excess.limit, excess.step = byte_count, block.buffer_bytes, record.step
            if (
                is_legacy
                and (legacy_excess := self.buffer_excesses.get(True))
                and not legacy_excess.has_awaited_batches
            ):
                legacy_excess.has_awaited_batches = self._is_any_fed_back(record.applied, fed_back)
        self._interim.add_batches(interim, block.id)
        self._interim.remove_batches(fed_back)
        self._applied.add_batches(applied, block.id)
        self._fed_back.add_batches(fed_back, block.id)
        self._last_id = block.id
        self._result.record_count += len(block.records)
        self._chunk.append(block)
        self._chunk_size += 1 + max(len(applied), len(fed_back))
        if self._chunk_size >= _CHUNK_BATCHES:
            self._flush_chunk()

    def finish_audit(self, head: Commit) -> StageAudit:
        self._check_state(head.id, head.state)
        self._flush_chunk()
        if self._feedback:
            self._feedback.check_state(head.state)
        for commit_id in self._unchecked_pins:
            message = f"a checkpoint names commit {commit_id.term}-{commit_id.number}, which was never acknowledged"
            self._findings.add_violation("P5", self._stage, message)
        self._result.saved_step = head.state.step
        self._result.applied_microbatches = self._applied.recorded_count
        self._result.fed_back_microbatches = self._fed_back.recorded_count
        self._result.interim_microbatches = self._interim.recorded_count
        return self._result

    def _is_any_fed_back(self, batches: list[int], fed_back_in_block: list[int]) -> bool:
        return not set(batches).isdisjoint(fed_back_in_block) or self._fed_back.contains_any(batches)

    def _check_interim_order(self, batches: list[int], fed_back_in_block: list[int]) -> None:
        """A record does not order its own corrections, so a batch can have both kinds in one."""
        if self._is_any_fed_back(batches, fed_back_in_block):
            late = BitMap(batch for batch in batches if self._is_any_fed_back([batch], fed_back_in_block))
            message = f"{describe_batches(self._plan, late)}: given an interim gradient after the true one"
            self._findings.add_violation("P2", self._stage, message)

    def _check_state(self, commit_id: CommitId | None, state: StageState) -> None:
        """Check the saved state of `commit_id`, which is None for the state from which the run started."""
        is_contiguous = commit_id is not None and commit_id == self._last_id
        self._applied.check_saved(state.applied, state.step, is_exact=is_contiguous)
        self._fed_back.check_saved(state.fed_back, state.step, is_exact=is_contiguous)
        if not is_contiguous:
            self._interim.remove_batches(decode_ids(state.fed_back))
        self._interim.check_saved(state.interim, state.step, is_exact=is_contiguous)
        if commit_id in self._unchecked_pins and self._unchecked_pins.pop(commit_id) != {state}:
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
        self._flush_chunk()
        if commit_id:
            self._findings.unverified_ranges.append(UnverifiedRange(self._stage, self._step, state.step))
            self._versions.mark_unknown(self._stage, self._step + bool(self._last_id), state.step)
            for pin_id in [pin for pin in self._unchecked_pins if (self._last_id or (0, 0)) <= pin < commit_id]:
                del self._unchecked_pins[pin_id]
                message = f"the records of a checkpoint's commit {pin_id.term}-{pin_id.number} are missing"
                self._findings.unverified_checks.append(Finding("P5", self._stage, message))
        self._versions.set_term(self._stage, state.step, state.weights_term)
        if self._plan.has_predictor(self._stage):
            self._feedback = FeedbackAuditor(
                self._plan, self._stage, self._versions, self._findings, state, is_root=commit_id is None
            )

    def _flush_chunk(self) -> None:
        if feedback := self._feedback:
            feedback.check_blocks(self._chunk)
            self._result.peak_staleness_steps = max(self._result.peak_staleness_steps, feedback.peak_staleness_steps)
        self._chunk, self._chunk_size = [], 0
