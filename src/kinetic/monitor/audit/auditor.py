"""Checks P1 to P5 against a run's saved step records. It shares no decision logic with the protocol."""

import gc
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

import msgspec
from pyroaring import BitMap

from kinetic.errors import KineticError
from kinetic.monitor.audit.block_index import BlockIndex
from kinetic.monitor.audit.feedback import VersionTable
from kinetic.monitor.audit.footprint import Footprint, measure_footprints
from kinetic.monitor.audit.record_export import RecordWriter
from kinetic.monitor.audit.report import AuditReport, Finding, Findings, StageAudit
from kinetic.monitor.audit.stage import BufferExcess, StageAuditor, describe_batches
from kinetic.protocol.ledger import contains_prefix, decode_ids
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import Commit, Head, RecordBlock
from kinetic.runtime.checkpoints import CHECKPOINT_PREFIX
from kinetic.runtime.run import Run

# Batches of clips differ in size, and only the first one is measured.
_BATCH_SIZE_TOLERANCE = 2


def audit_run(run: Run, records_file: Path | None = None) -> AuditReport:
    # Each read names only what was saved before the next one: checkpoints, heads from the first stage on, records.
    checkpoints = {
        key: msgspec.msgpack.decode(record.value, type=list[Commit])
        for key, record in run.store.list_records(CHECKPOINT_PREFIX).items()
    }
    heads = run.read_heads()
    with ExitStack() as stack:
        writer = RecordWriter(stack.enter_context(records_file.open("wb")), run.job) if records_file else None
        return audit_records(
            run.job.run_id,
            run.plan,
            heads,
            checkpoints,
            run.fetch_segments(run.read_workers().values()),
            # One batch with the larger stash can take a small buffer from half full to beyond its limit.
            lambda: measure_footprints(run.job, run.import_paths, is_backlogged=False),
            writer.write_block if writer else lambda _: None,
        )


def audit_records(
    run_id: str,
    plan: Plan,
    heads: Mapping[int, Head],
    checkpoints: Mapping[str, Sequence[Commit]],
    segments: Iterable[bytes],
    get_footprints: Callable[[], Sequence[Footprint]],
    on_block: Callable[[RecordBlock], None] = lambda _: None,
) -> AuditReport:
    """`get_footprints` is called only if a recorded buffer exceeds its limit."""
    findings = Findings()
    commits = {stage: head.commit for stage, head in heads.items() if head.commit}
    versions = VersionTable(plan.stage_count, {stage: commit.state.step for stage, commit in commits.items()})
    results = [StageAudit(stage=stage) for stage in range(plan.stage_count)]
    buffer_excesses: list[BufferExcess] = []
    with tempfile.TemporaryFile() as spool:
        index = BlockIndex(spool, segments)
        for stage, commit_id in index.conflicts:
            findings.add_violation("P1", stage, f"the copies of commit {commit_id.term}-{commit_id.number} differ")
        for stage in sorted(commits, reverse=True):
            pins = [*heads[stage].pins, *(pins[stage] for pins in checkpoints.values() if stage < len(pins))]
            auditor = StageAuditor(plan, stage, versions, findings, pins)
            with _suspend_collection():
                for block, is_legacy in index.iterate_chain(stage, commits[stage].id):
                    on_block(block)
                    auditor.add_block(block, is_legacy=is_legacy)
            results[stage] = auditor.finish_audit(commits[stage])
            buffer_excesses += auditor.buffer_excesses.values()
    complete = decode_ids(commits[0].state.complete) if 0 in commits else BitMap()
    # Upstream stages may train before this one has a version, but none can receive feedback.
    for stage in set(range(plan.stage_count)) - set(commits):
        if any(result.fed_back_microbatches for result in results):
            findings.add_violation("P1", stage, "the store names no saved version, although gradients have returned")
    _check_heads(plan, commits, complete, findings)
    _check_buffers(plan, buffer_excesses, get_footprints, findings)
    _check_checkpoints(plan, heads, checkpoints, findings)
    return AuditReport(
        run_id=run_id,
        is_complete=len(complete) == plan.batch_count,
        is_verified=not (findings.violations or findings.unverified_ranges or findings.unverified_checks),
        violation_count=findings.violation_counts.total(),
        violations=sorted(findings.violations, key=lambda finding: (finding.promise, finding.stage or 0)),
        unverified_ranges=sorted(findings.unverified_ranges, key=lambda steps: steps.stage),
        unverified_checks=findings.unverified_checks,
        checkpoint_count=len(checkpoints),
        damaged_block_count=index.damaged_count,
        stages=results,
    )


@contextmanager
def _suspend_collection() -> Iterator[None]:
    """Records hold no reference cycles, and each full collection would traverse the whole block index."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


def _check_heads(plan: Plan, commits: Mapping[int, Commit], complete: BitMap, findings: Findings) -> None:
    """A batch that the first stage has marked complete is never issued again, so every ledger must hold it."""
    for stage, commit in commits.items():
        applied, fed_back = decode_ids(commit.state.applied), decode_ids(commit.state.fed_back)
        if len(set(commit.locations)) < plan.durable_copies:
            message = f"the head names {len(set(commit.locations))} copies; durable_copies={plan.durable_copies}"
            findings.add_violation("P1", stage, message)
        if applied and applied.max() >= plan.batch_count:
            findings.add_violation("P1", stage, f"batch {applied.max()} is applied; the job has {plan.batch_count}")
        if dropped := complete - applied:
            findings.add_violation("P1", stage, f"{describe_batches(plan, dropped)}: complete, but never applied")
            findings.add_violation("P4", stage, f"{describe_batches(plan, dropped)}: dropped")
        if plan.has_predictor(stage) and (dropped := complete - fed_back):
            findings.add_violation("P2", stage, f"{describe_batches(plan, dropped)}: complete, but never fed back")


def _check_buffers(
    plan: Plan,
    excesses: Sequence[BufferExcess],
    get_footprints: Callable[[], Sequence[Footprint]],
    findings: Findings,
) -> None:
    """A replica admits a batch while it is below the limit, so that one batch and its weights may cross it.

    Up to release 0.2.0, it also admitted the rest of a step under `backprop`. Under `synthetic` it admitted up to one
    step's batches that were fed back before their update, each with its own weights.
    """
    if not excesses:
        return
    try:
        footprints = get_footprints()
    except KineticError as error:
        message = f"a buffer exceeded its limit, and the size of one batch cannot be measured here: {error}"
        findings.unverified_checks.append(Finding("P4", None, message))
        return
    for excess in excesses:
        batch_bytes, weights_bytes = footprints[excess.stage]
        batch_count = plan.batches_per_step if excess.is_legacy and plan.rule == "backprop" else 1
        awaited_count = plan.batches_per_step if excess.has_awaited_batches else 0
        allowance = _BATCH_SIZE_TOLERANCE * (batch_count + awaited_count) * batch_bytes
        allowance += (1 + awaited_count) * weights_bytes
        if excess.byte_count > allowance:
            message = (
                f"a buffer held {excess.limit + excess.byte_count} bytes at step {excess.step};"
                f" buffer_bytes={excess.limit}, plus {allowance} for the last batches and their weights"
            )
            findings.add_violation("P4", excess.stage, message)


def _check_checkpoints(
    plan: Plan, heads: Mapping[int, Head], checkpoints: Mapping[str, Sequence[Commit]], findings: Findings
) -> None:
    def check_prefix(name: str, stage: int, commit: Commit, batch_count: int) -> None:
        applied = decode_ids(commit.state.applied)
        if len(applied) != batch_count or not contains_prefix(applied, batch_count):
            different = describe_batches(plan, applied ^ BitMap(range(batch_count)))
            findings.add_violation("P5", stage, f"{name} has not applied exactly the ids below its cut: {different}")

    for stage, head in heads.items():
        for pin in head.pins:
            check_prefix(f"the pin of step {pin.state.step}", stage, pin, pin.state.pinned_cut)
    for key, commits in checkpoints.items():
        if len(commits) != plan.stage_count:
            findings.add_violation("P5", None, f"{key} names {len(commits)} of {plan.stage_count} stages")
        for stage, commit in enumerate(commits):
            check_prefix(key, stage, commit, len(decode_ids(commits[0].state.applied)))
