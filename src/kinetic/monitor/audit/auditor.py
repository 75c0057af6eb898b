"""Checks P1 to P5 against a run's saved step records. It shares no decision logic with the protocol."""

import sys
import tempfile
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path

import msgspec
from pyroaring import BitMap

from kinetic.errors import KineticError
from kinetic.job.checkpoints import CHECKPOINT_PREFIX
from kinetic.job.record import EarlierLimit
from kinetic.job.recovery.operator import describe_recovery
from kinetic.job.run import Run
from kinetic.job.user_process import call_user_code
from kinetic.monitor.audit.block_index import BlockIndex, Chain
from kinetic.monitor.audit.footprint import Footprint, measure_footprints
from kinetic.monitor.audit.record_export import RecordWriter
from kinetic.monitor.audit.report import AuditReport, Finding, Findings, StageAudit
from kinetic.monitor.audit.stage import BufferExcess, StageReplay, describe_batches, replay_stage
from kinetic.monitor.audit.tags import SavedVersions, report_invalid_tags
from kinetic.protocol.ledger import contains_prefix, decode_ids
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import Commit, CommitId, CommitRecord, RecordBlock
from kinetic.protocol.recovery.state import STATE_KEY, RecoveryState, decode_state
from kinetic.protocol.version_format import unpack_block
from kinetic.storage.files import is_directory_locked

# Batches of clips differ in size, and only the first one is measured.
_BATCH_SIZE_TOLERANCE = 2
_PROCESS_BYTES_MIN = 16 << 20  # replaying this many compressed bytes takes longer than starting a process


def audit_run(run: Run, records_file: Path | None = None) -> AuditReport:
    state = _read_recovery_state(run)
    report = _audit_store(run, records_file)
    if _read_recovery_state(run) != state:
        raise KineticError("the store was rebuilt during the audit; run it again")
    return report


def _read_recovery_state(run: Run) -> RecoveryState:
    """Raise while a cluster's store is being rebuilt, since it then lacks records, and its workers are restarting."""
    if not run.access.run_directory and (reason := describe_recovery(run.store)):
        raise KineticError(f"nothing was audited, since {reason}")
    return decode_state(run.store.get_records([STATE_KEY]))[0]


def _audit_store(run: Run, records_file: Path | None) -> AuditReport:
    # Each read names only what was saved before the next one: checkpoints, commit records from the first stage on,
    # records.
    checkpoints = {
        key: msgspec.msgpack.decode(record.value, type=list[Commit])
        for key, record in run.store.list_records(CHECKPOINT_PREFIX).items()
    }
    commit_records = run.read_commit_records()
    with ExitStack() as stack:
        writer = RecordWriter(stack.enter_context(records_file.open("wb")), run.job) if records_file else None
        return audit_records(
            run.job.run_id,
            run.plan,
            commit_records,
            checkpoints,
            run.fetch_segments(run.read_workers().values()),
            # An empty buffer admits a batch with the larger saved context.
            lambda: call_user_code(measure_footprints, run.job, run.import_paths, is_backlogged=False),
            writer.write_block if writer else None,
            earlier_limits=run.job.earlier_limits,
            read_commit_records=run.read_commit_records,
            is_restored=bool(run.job.checkpoint_path),
            may_store_be_old=bool(run.access.run_directory) and not is_directory_locked(run.location),
        )


def audit_records(
    run_id: str,
    plan: Plan,
    commit_records: Mapping[int, CommitRecord],
    checkpoints: Mapping[str, Sequence[Commit]],
    segments: Iterable[bytes],
    get_footprints: Callable[[], Sequence[Footprint]],
    on_block: Callable[[RecordBlock], None] | None = None,
    *,
    earlier_limits: Sequence[EarlierLimit] = (),
    read_commit_records: Callable[[], Mapping[int, CommitRecord]] | None = None,
    is_restored: bool = False,
    may_store_be_old: bool = False,
) -> AuditReport:
    """`get_footprints` is called only if a recorded buffer exceeds its limit.

    A running job needs `read_commit_records`, because its `segments` may be newer than `commit_records`.
    With `may_store_be_old`, the next start rebuilds the store, so a later commit than the store's is not lost.
    """
    findings = Findings()
    commits = {stage: commit_record.commit for stage, commit_record in commit_records.items() if commit_record.commit}
    with tempfile.TemporaryDirectory() as directory:
        index = BlockIndex(Path(directory, "blocks"), segments)
        for stage, commit_id in index.conflicts:
            findings.add_violation("P1", stage, f"the copies of commit {commit_id.term}-{commit_id.number} differ")
        newest_records = read_commit_records() if read_commit_records else commit_records
        _check_lost_commits(plan, index, newest_records, findings, may_store_be_old)
        chains = {stage: index.select_chain(stage, commits[stage].id) for stage in sorted(commits)}
        initial_complete = _read_initial_complete(chains[0], commits[0], is_restored) if 0 in chains else BitMap()
        pins = {
            stage: [*commit_records[stage].pins, *(pins[stage] for pins in checkpoints.values() if stage < len(pins))]
            for stage in chains
        }
        terms = {stage: commit_record.term for stage, commit_record in commit_records.items()}
        # A restored job record may lack the K of these terms, so only their blocks' own K applies.
        restored_terms = {stage: commit_record.restored_term for stage, commit_record in commit_records.items()}
        unknown_limit = EarlierLimit(sys.maxsize, tuple(restored_terms.get(i, 0) for i in range(plan.stage_count)))
        earlier_limits = [unknown_limit, *earlier_limits]
        replays = _replay_stages(
            plan, chains, commits, terms, pins, earlier_limits, 1 + index.byte_count // _PROCESS_BYTES_MIN
        )
        versions = {stage: SavedVersions(-1, terms.get(stage, 0)) for stage in range(plan.stage_count)}
        versions |= {stage: replay.versions for stage, replay in replays.items()}
        for stage, chain in reversed(chains.items()):
            findings.add_findings(replays[stage].findings)
            if not replays[stage].tag_ranges.are_all_valid(stage, versions):
                report_invalid_tags(plan, (block for block, _ in chain.read_blocks()), versions, findings)
            if on_block:
                for block, _ in chain.read_blocks():
                    on_block(unpack_block(block))
    results = [
        replays[stage].result if stage in replays else StageAudit(stage=stage) for stage in range(plan.stage_count)
    ]
    buffer_excesses = [excess for replay in replays.values() for excess in replay.buffer_excesses]
    complete = decode_ids(commits[0].state.complete) if 0 in commits else BitMap()
    # Upstream stages may train before this one has a leader, but none can receive feedback.
    for stage in set(range(plan.stage_count)) - set(commits):
        if complete - initial_complete or (
            stage not in terms and any(result.fed_back_microbatches for result in results)
        ):
            findings.add_violation("P1", stage, "the store names no saved version, although gradients have returned")
    _check_commit_records(plan, commits, complete, findings)
    _check_buffers(plan, buffer_excesses, get_footprints, findings)
    _check_checkpoints(plan, commit_records, checkpoints, findings)
    return AuditReport(
        run_id=run_id,
        is_complete=len(complete) == plan.batch_count,
        is_verified=not (findings.violations or findings.unverified_ranges or findings.unverified_checks),
        violation_count=findings.violation_counts.total(),
        violations=sorted(findings.violations, key=lambda finding: (finding.promise, finding.stage or 0)),
        unverified_ranges=sorted(findings.unverified_ranges, key=lambda steps: steps.stage),
        unverified_checks=findings.unverified_checks,
        checkpoint_count=len(checkpoints),
        damaged_block_count=index.damaged_count + sum(replay.damaged_block_count for replay in replays.values()),
        stages=results,
    )


def _read_initial_complete(chain: Chain, commit: Commit, is_restored: bool) -> BitMap:
    """Return the batches that may have been complete in the checkpoint from which the run started."""
    block, _ = next(chain.read_blocks(), (None, 0))
    if is_restored or (block and block.parent is None):
        return decode_ids((block.before if block else commit.state).complete)
    return BitMap()


def _replay_stages(
    plan: Plan,
    chains: Mapping[int, Chain],
    commits: Mapping[int, Commit],
    terms: Mapping[int, int],
    pins: Mapping[int, list[Commit]],
    earlier_limits: Sequence[EarlierLimit],
    process_count_max: int,
) -> dict[int, StageReplay]:
    import joblib  # no other command needs it; unlike `multiprocessing`, it does not run the caller's script again

    calls = (
        joblib.delayed(replay_stage)(
            plan, stage, chains[stage], commits[stage], terms[stage], pins[stage], earlier_limits
        )
        for stage in chains
    )
    return dict(zip(chains, joblib.Parallel(min(process_count_max, joblib.cpu_count()))(calls), strict=True))


def _check_lost_commits(
    plan: Plan,
    index: BlockIndex,
    commit_records: Mapping[int, CommitRecord],
    findings: Findings,
    may_store_be_old: bool,
) -> None:
    for stage in range(plan.stage_count):
        commit = commit_records[stage].commit if stage in commit_records else None
        if lost_id := index.find_lost_commit(stage, commit.id if commit else CommitId(0, 0)):
            if may_store_be_old and (not commit or lost_id > commit.id):
                raise KineticError(
                    f"nothing was audited, since the store is older than the step records of stage {stage}; "
                    "`kinetic recover` rebuilds it from the disks"
                )
            message = f"commit {lost_id.term}-{lost_id.number} was acknowledged, but the version in the store lacks it"
            findings.add_violation("P1", stage, message)


def _check_commit_records(plan: Plan, commits: Mapping[int, Commit], complete: BitMap, findings: Findings) -> None:
    """A batch that the first stage has marked complete is never issued again, so every ledger must hold it."""
    for stage, commit in commits.items():
        applied, fed_back = decode_ids(commit.state.applied), decode_ids(commit.state.fed_back)
        if len(set(commit.locations)) < plan.durable_copies:
            message = (
                f"the commit record names {len(set(commit.locations))} copies; durable_copies={plan.durable_copies}"
            )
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
    """A replica reserves a batch's space first, so only a buffer that holds a single batch may exceed the limit.

    In records of format 2, the last batch and its weights may cross the limit. In those of format 1, a replica also
    admitted the rest of a step under `backprop`. Under `synthetic` it admitted up to one step's batches that were fed
    back before their update, each with its own weights.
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
        batch_bytes, weights_bytes, gradient_bytes = footprints[excess.stage]
        batch_bytes += gradient_bytes if excess.format_version < 5 else 0
        batch_count = plan.batches_per_step if excess.format_version == 1 and plan.rule == "backprop" else 1
        awaited_count = plan.batches_per_step if excess.has_awaited_batches else 0
        allowance = _BATCH_SIZE_TOLERANCE * (batch_count + awaited_count) * batch_bytes
        allowance += (1 + awaited_count) * weights_bytes
        if excess.format_version > 2:
            allowance = max(0, allowance - excess.limit)
        if excess.byte_count > allowance:
            message = f"a buffer held {excess.limit + excess.byte_count} bytes at step {excess.step}"
            message += f"; buffer_bytes={excess.limit}"
            message += f", plus {allowance} for the last batches and their weights" if allowance else ""
            findings.add_violation("P4", excess.stage, message)


def _check_checkpoints(
    plan: Plan,
    commit_records: Mapping[int, CommitRecord],
    checkpoints: Mapping[str, Sequence[Commit]],
    findings: Findings,
) -> None:
    def check_prefix(name: str, stage: int, commit: Commit, batch_count: int) -> None:
        applied = decode_ids(commit.state.applied)
        if len(applied) != batch_count or not contains_prefix(applied, batch_count):
            different = describe_batches(plan, applied ^ BitMap(range(batch_count)))
            findings.add_violation("P5", stage, f"{name} has not applied exactly the ids below its cut: {different}")

    for stage, commit_record in commit_records.items():
        for pin in commit_record.pins:
            check_prefix(f"the pin of step {pin.state.step}", stage, pin, pin.state.pinned_cut)
    for key, commits in checkpoints.items():
        if len(commits) != plan.stage_count:
            findings.add_violation("P5", None, f"{key} names {len(commits)} of {plan.stage_count} stages")
        for stage, commit in enumerate(commits):
            check_prefix(key, stage, commit, len(decode_ids(commits[0].state.applied)))
