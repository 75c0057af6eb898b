"""Compares a replay with what the run saved: the tensors of its version files, and its step records."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field

import numpy as np

from kinetic.interfaces import Tensors
from kinetic.job.run import Run
from kinetic.protocol.messages import Kind
from kinetic.protocol.records import TAG, CommitId
from kinetic.storage.disk import split_segment
from tests.promises.lineage import Lineage, build_lineages
from tests.replay import trace
from tests.replay.replayer import History, Replayer

ERROR_MAX = 1e-6  # relative to a tensor's largest value

SavedVersions = dict[tuple[int, CommitId], Tensors]


@dataclass
class Comparison:
    differences: list[str] = field(default_factory=list)
    version_count: int = 0
    error_max: float = 0.0
    # The rest counts what the final versions consist of, summed over the stages.
    step_count: int = 0
    failover_count: int = 0
    abandoned_step_count: int = 0  # made, but rolled back
    late_update_count: int = 0  # batches that joined a later step than their own
    interim_count: int = 0
    feedback_count: int = 0
    relayed_sum_count: int = 0


def fetch_saved_versions(run: Run) -> SavedVersions:
    commits = {
        stage: commit_record.commit
        for stage, commit_record in run.read_commit_records().items()
        if commit_record.commit
    }
    return {(stage, commits[stage].id): tensors for stage, tensors in run.fetch_versions(commits).items()}


def read_lineages(run: Run) -> dict[int, Lineage]:
    commits = {
        stage: commit_record.commit
        for stage, commit_record in run.read_commit_records().items()
        if commit_record.commit
    }
    segments = run.fetch_segments(run.read_workers().values())
    return build_lineages((block for segment in segments for block in split_segment(segment)), commits)


def compare_replay(run: Run, replayer: Replayer, saved_versions: SavedVersions) -> Comparison:
    """Call it once the workers have exited. The final versions are compared in addition to `saved_versions`."""
    result = Comparison()
    for (stage, commit_id), saved in (saved_versions | fetch_saved_versions(run)).items():
        error = _measure_error(replayer.snapshots[stage, commit_id][0], saved)
        result.version_count, result.error_max = result.version_count + 1, max(result.error_max, error)
        if not error <= ERROR_MAX:
            result.differences.append(f"stage {stage}: {commit_id} differs by {error:.2g}")
    for stage, lineage in read_lineages(run).items():
        history = replayer.snapshots[stage, lineage.blocks[-1].id][1]
        result.differences += [f"stage {stage}: {text}" for text in _compare_records(replayer, history, lineage)]
        terms = [term for term in replayer.terms.values() if term.stage == stage]
        result.step_count += len(history.steps)
        result.failover_count += len(terms) - 1
        result.abandoned_step_count += sum(len(term.history.steps) - term.base_step for term in terms) - len(
            history.steps
        )
        result.late_update_count += sum(
            replayer.get_batch(forward) // run.plan.batches_per_step < index
            for index, passes in enumerate(history.steps)
            for forward in passes
        )
        result.interim_count += len(history.corrections[Kind.INTERIM])
        result.feedback_count += len(history.corrections[Kind.FEEDBACK])
        result.relayed_sum_count += history.relayed_sum_count
    return result


def list_feedback_passes(history: History, lineage: Lineage) -> list[tuple[trace.Forward, bytes]]:
    """Return each pass whose true gradient trained the predictor, and its recorded tags."""
    tags = (data for block in lineage.blocks for record in block.records for data in record.tags)
    return list(zip(history.corrections[Kind.FEEDBACK], tags, strict=False))


def _measure_error(replayed: Tensors, saved: Mapping[str, np.ndarray]) -> float:
    errors = [
        np.abs(replayed[name].astype(float) - tensor).max() / max(np.abs(tensor).max(), 1e-30)
        for name, tensor in saved.items()
        if tensor.size
    ]
    return float(np.max(errors)) if replayed.keys() == saved.keys() else float("inf")


def _compare_records(replayer: Replayer, history: History, lineage: Lineage) -> Iterator[str]:
    """The ledgers must name exactly the passes that were summed, and the tags the weights that those passes used."""
    records = [record for block in lineage.blocks for record in block.records]
    steps = [list(map(replayer.get_batch, passes)) for passes in history.steps]
    if steps != [record.applied for record in records if record.applied]:
        yield "the steps summed other batches than their records name"
    for kind, name in ((Kind.INTERIM, "interim"), (Kind.FEEDBACK, "fed_back")):
        recorded_batches = [batch for record in records for batch in getattr(record, name)]
        if list(map(replayer.get_batch, history.corrections[kind])) != recorded_batches:
            yield f"the predictor was corrected by other batches than `{name}` names"
    for forward, tags in list_feedback_passes(history, lineage):
        if not any(
            all(_is_tag_of(replayer, item.weights, *tag) for item, tag in zip(path, TAG.iter_unpack(tags), strict=True))
            for path in replayer.list_gradient_paths(forward)
        ):
            yield f"batch {replayer.get_batch(forward)} used other weights than its tags {list(TAG.iter_unpack(tags))}"


def _is_tag_of(replayer: Replayer, weights: str, term_number: int, step: int) -> bool:
    names = [(replayer.find_term_number(*version), version[1]) for version in replayer.versions[weights]]
    return (term_number, step) in names
