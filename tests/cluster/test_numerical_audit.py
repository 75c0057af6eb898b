"""Recomputes true gradients with autograd from the weight versions that their saved tags name.

Real processes train the dense model across the kill of a leader. A replay recovers their weights and gradients.
"""

from functools import partial

import numpy as np
import pytest
from threadpoolctl import threadpool_limits

from kinetic.job.record import open_job_dataset
from kinetic.learning.layout import Layout
from kinetic.learning.wire import decode_floats
from kinetic.protocol.ledger import decode_ids
from kinetic.protocol.records import TAG
from tests.replay.comparison import list_feedback_passes, read_lineages
from tests.replay.replayer import Replayer
from tests.replay.tracer import compute_digest

torch = pytest.importorskip("torch")

STAGE_COUNT = 4
SETTINGS = {
    "model.stages": STAGE_COUNT,
    "cluster.failure_timeout_seconds": 0.6,
    "data.microbatch_frames": 12,
    "training.total_frames": 19200,
    "training.wire_dtype": "float32",
    "limits.max_staleness_steps": 40,
}


def list_published_parameters(replayer):
    """Return the stage's parameters in each published version, by (stage, term, step)."""
    versions = {}
    for digest, names in replayer.versions.items():
        for term, step in names:
            state = term.optimizer.dump_state()
            layout = Layout({name: state[name].shape for name in state if name.startswith("model/")})
            parameters = layout.split_buffer(np.frombuffer(replayer.get_weights(digest), np.float32))
            known = versions.setdefault((term.stage, replayer.find_term_number(term, step), step), parameters)
            assert all(np.array_equal(known[name], parameters[name]) for name in known)
    return versions


def compute_boundary_gradients(run, versions, batch, tags):
    """Return the gradient of the summed loss at each boundary, in float64."""
    examples = open_job_dataset(run.config).read_microbatches(run.plan.get_microbatch_ids(batch))
    weights = {
        name.removeprefix("model/"): torch.tensor(array).double()
        for stage, tag in enumerate(tags)
        for name, array in versions[stage, *tag].items()
    }
    normalize = partial(torch.nn.functional.rms_norm, normalized_shape=[len(weights["input"])], eps=1e-6)
    activations = [(torch.tensor(examples.features).double() @ weights["input"].T).requires_grad_()]
    for stage in range(STAGE_COUNT):
        up, down = weights[f"blocks.{stage}.up"], weights[f"blocks.{stage}.down"]
        activations.append(activations[-1] + (normalize(activations[-1]) @ up[:, :-1].T + up[:, -1]).relu() @ down.T)
    logits = normalize(activations[-1]) @ weights["output"].T
    loss = torch.nn.functional.cross_entropy(logits, torch.tensor(examples.labels).long(), reduction="sum")
    return [gradient.numpy() for gradient in torch.autograd.grad(loss, activations[1:-1])]


def measure_error(message_gradient, expected):
    """Return the median relative error. Sorting makes it independent of the message's memory layout, and the median
    ignores the rare row whose ReLU input changes sign between float32 and float64."""
    actual = decode_floats(message_gradient, len(message_gradient) - 4 * expected.size, "float32")
    return np.median(np.abs(np.sort(actual) - np.sort(expected, axis=None))) / np.median(np.abs(expected))


@pytest.mark.parametrize(("learning_rate", "uses_old_weights"), [(0.004, True), (0.01, False)])
@threadpool_limits.wrap(1)
def test_true_gradients_equal_autograd_on_their_tagged_versions(create_job, learning_rate, uses_old_weights):
    job = create_job(SETTINGS | {"training.learning_rate": learning_rate})
    job.trace_workers()
    job.block_completion()
    job.log_passes()
    launcher = job.start_training()
    term = job.wait_for_commit_records(
        lambda commit_records: len(decode_ids(commit_records[0].commit.state.fed_back)) >= 200
    )[1].term
    job.kill_in_pass(job.get_pids(1)[0])
    job.allow_completion()
    assert launcher.wait_for_exit() == 0, launcher.read_output()
    job.assert_lost_passes_were_repeated()

    replayer, lineage = Replayer(job.run, job.read_trace()), read_lineages(job.run)[0]
    versions = list_published_parameters(replayer)
    passes = list_feedback_passes(replayer.snapshots[0, lineage.blocks[-1].id][1], lineage)
    assert len({forward.first_id for forward, _ in passes}) == job.run.plan.batch_count
    samples = [(forward, list(TAG.iter_unpack(tags))) for forward, tags in passes[::3]]
    assert any(tags[1][0] > term for _, tags in samples), "no tag names the second term"
    if uses_old_weights:
        assert any(len({step for _, step in tags}) > 1 for _, tags in samples), "every stage used the batch's own step"
    for forward, tags in samples:
        path, batch = replayer.list_gradient_paths(forward)[0], replayer.get_batch(forward)
        for item, expected in zip(path[:-1], compute_boundary_gradients(job.run, versions, batch, tags), strict=True):
            gradient = replayer.compute_gradient(item, is_interim=False)
            assert compute_digest(gradient) == replayer.get_backward(item, is_interim=False).gradient
            assert measure_error(gradient, expected) < 2e-5, (batch, tags)

    # The comparison is sensitive enough to detect a tag that is wrong by one step at any one stage.
    forward, tags = next(
        (forward, tags)
        for forward, tags in samples[len(samples) // 6 :]
        if all((stage, term, step + 1) in versions for stage, (term, step) in enumerate(tags))  # not a term's last step
    )
    for stage, (term, step) in enumerate(tags):
        wrong_tags = [*tags[:stage], (term, step + 1), *tags[stage + 1 :]]
        expected = compute_boundary_gradients(job.run, versions, replayer.get_batch(forward), wrong_tags)[0]
        assert measure_error(replayer.compute_gradient(forward, is_interim=False), expected) > 2e-4
