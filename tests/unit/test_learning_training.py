"""The dense chain through the `Model` interface: learning, saved state, and invalid input."""

import numpy as np
import pytest
from safetensors.numpy import save_file

from benchmarks.quality.harness import Chain, parse_delay
from kinetic.backends.dense.passes import BOUNDARY_ITEM_BYTES
from kinetic.errors import DataError, NonFiniteError
from kinetic.interfaces import IGNORED_LABEL, Arrival, Batch
from kinetic.learning.schedule import compute_schedule_factor
from kinetic.learning.settings import TrainingSettings
from kinetic.learning.sums import encode_sums
from tests.dense_support import decode_boundary, encode_boundary
from tests.learning_support import (
    FEATURE_COUNT,
    ROW_COUNT,
    WIDTH,
    ToyDataset,
    build_model,
    copy_state,
    decode_sums,
    evaluate_chain,
    train_chain,
)


def run_forward(chain, ids, index=0, payload=b"", accumulate=True, is_backlogged=False):
    stage = chain.stages[index]
    weights = stage.load_weights(chain.optimizers[index].dump_weights())
    return stage.forward(weights, ids, payload, accumulate=accumulate, is_backlogged=is_backlogged)


def test_synthetic_rule_stays_near_backpropagation_where_late_gradients_fail():
    losses = {
        rule: evaluate_chain(train_chain(build_model(4, rule=rule, learning_rate=5e-3), 1200, delay_steps))["loss"]
        for rule, delay_steps in (("backprop", 0), ("synthetic", 100), ("delayed", 100))
    }
    assert losses["backprop"] < 0.4
    assert losses["synthetic"] < 1.3 * losses["backprop"]
    assert losses["delayed"] > 1.5 * losses["synthetic"]


@pytest.mark.parametrize("delay", ["tapered:40", "jump:100", "wave:50", "burst:60"])
def test_chain_learns_under_a_varying_delay(delay):
    chain = Chain(build_model(3, learning_rate=5e-3), 600, parse_delay(delay, 3, 600))
    for _ in range(600):
        chain.run_step()
    assert evaluate_chain(chain)["accuracy"] > 0.75


@pytest.mark.parametrize("name", ["model/blocks.0.up", "predictor/up"])
def test_published_weights_extrapolate_the_last_step_and_survive_a_restore(name):
    model = build_model(2, lookahead_steps=2.0, wire_dtype="float32")
    chain = train_chain(model, 20, 2, total_steps=100)
    optimizer = chain.optimizers[0]
    previous = copy_state(optimizer)[name].ravel()
    chain.run_step()
    state = copy_state(optimizer)
    current, published = state[name].ravel(), np.frombuffer(optimizer.dump_weights(), np.float32)
    assert np.abs(current - previous).max() > 1e-4
    offset = state["optimizer/moments"].shape[1] if name == "predictor/up" else 0
    np.testing.assert_allclose(published[offset:][: current.size], current + 2 * (current - previous), atol=2e-6)
    assert model.create_optimizer(0, state).dump_weights() == optimizer.dump_weights()


@pytest.mark.parametrize(("first_beta", "expected_steps"), [(0.85, 2), (0.9, 2), (0.95, 4), (0.99, 6)])
def test_default_lookahead_grows_with_the_delay_of_the_momentum(first_beta, expected_steps):
    chain = train_chain(build_model(2, betas=(first_beta, 0.999), wire_dtype="float32"), 20, 2, total_steps=100)
    previous = chain.get_parameters()["blocks.0.up"].ravel().copy()
    chain.run_step()
    current = chain.get_parameters()["blocks.0.up"].ravel()
    published = np.frombuffer(chain.optimizers[0].dump_weights(), np.float32, current.size)
    np.testing.assert_allclose(published, current + expected_steps * (current - previous), atol=2e-6)


def test_lookahead_can_be_turned_off_for_a_saved_state():
    optimizer = train_chain(build_model(2, lookahead_steps=2.0, wire_dtype="float32"), 20, 2, 100).optimizers[0]
    restored = build_model(2, lookahead_steps=0.0, wire_dtype="float32").create_optimizer(0, copy_state(optimizer))
    weights = optimizer.dump_state()["model/blocks.0.up"].tobytes()
    assert restored.dump_weights()[: len(weights)] == weights != optimizer.dump_weights()[: len(weights)]


def test_regression_targets_are_learned():
    dataset = ToyDataset(is_regression=True)
    metrics = evaluate_chain(train_chain(build_model(3, dataset, learning_rate=5e-3), 600, 20), dataset)
    assert metrics.keys() == {"loss"}
    assert metrics["loss"] < 0.4


@pytest.mark.parametrize("interim_stage", [None, 1])
@pytest.mark.parametrize("optimizer_name", ["adamw", "soap"])
def test_restored_optimizers_continue_identically(interim_stage, optimizer_name):
    model = build_model(3, optimizer=optimizer_name)
    expected, restored = (train_chain(model, 50, 7, 200, interim_stage) for _ in range(2))
    restored.optimizers = [
        restored.model.create_optimizer(index, copy_state(optimizer))
        for index, optimizer in enumerate(restored.optimizers)
    ]
    for _ in range(50):
        expected.run_step()
        restored.run_step()
    np.testing.assert_equal(*([copy_state(item) for item in chain.optimizers] for chain in (expected, restored)))


def test_sums_of_several_batches_equal_those_of_one_large_batch():
    chain = train_chain(build_model(2), 5, 0, 100)
    run_forward(chain, range(3))
    expected, statistics = decode_sums(chain.stages[0].take_update(is_remote=False))
    for index in range(3):
        run_forward(chain, range(index, index + 1))
    run_forward(chain, range(3, 4), accumulate=False)
    sums = chain.stages[0].take_update(is_remote=True)
    assert len(sums) < 0.6 * expected.nbytes
    np.testing.assert_allclose(decode_sums(sums)[0], expected, rtol=1e-2, atol=1e-4)
    assert decode_sums(sums)[1] == pytest.approx(statistics, rel=1e-4)
    assert decode_sums(chain.stages[0].take_update(is_remote=False))[1][0] == 0


def test_feedback_alone_changes_the_predictor_but_not_the_stage():
    chain = train_chain(build_model(2), 5, 0, 100)
    stage, optimizer, before = chain.stages[0], chain.optimizers[0], copy_state(chain.optimizers[0])
    payload, saved_context = run_forward(chain, range(1), is_backlogged=True)
    assert saved_context.nbytes <= 2048
    stage.backward(saved_context, run_forward(chain, range(1), 1, payload)[0], accumulate=True)
    optimizer.add_feedback(stage.take_feedback(is_remote=True), Arrival(1, 5, 5))
    changed = {name for name, array in optimizer.dump_state().items() if not np.array_equal(array, before[name])}
    assert "predictor/rule/arrivals" in changed and not any(name.startswith("model/") for name in changed)


@pytest.mark.parametrize(("options", "middle"), [({}, 0.5), ({"decay_power": 2}, 0.25)])
def test_schedule_warms_up_and_decays_with_progress(options, middle):
    training = TrainingSettings(warmup_steps=100, decay_fraction=0.5, **options)
    points = [(0, 0.0), (49, 0.001), (9, 0.1), (500, 0.5), (750, 0.75), (1000, 1.0)]
    assert [compute_schedule_factor(training, *point) for point in points] == [0.01, 0.5, 1, 1, middle, 0]


def test_an_outlier_step_is_clipped():
    chain = train_chain(build_model(1, clip_ratio=4.0), 100, 0, 1000)
    usual_norm = chain.optimizers[0].get_metrics()["gradient_norm"]
    run_forward(chain, range(1))
    vector, statistics = decode_sums(chain.stages[0].take_update(is_remote=False))
    chain.optimizers[0].add_update(encode_sums(vector * 1e6, statistics, "float32"))
    chain.optimizers[0].apply_update(100, 0.1)
    assert usual_norm < chain.optimizers[0].get_metrics()["gradient_norm"] < 1.1 * usual_norm


@pytest.mark.parametrize("value", [np.nan, np.inf, 1e30])
@pytest.mark.parametrize(("rule", "stage_count"), [("synthetic", 1), ("synthetic", 2), ("backprop", 2)])
def test_non_finite_features_are_refused_without_accumulating(rule, stage_count, value):
    class InvalidDataset(ToyDataset):
        def read_microbatches(self, ids):
            batch = super().read_microbatches(ids)
            batch.features[3, 2] = value
            return batch

    chain = train_chain(build_model(stage_count, InvalidDataset(), rule=rule), 0, 0, 1)
    with pytest.raises(NonFiniteError):
        run_forward(chain, range(1))
    assert decode_sums(chain.stages[0].take_update(is_remote=False))[1][0] == 0


def test_non_finite_gradients_and_sums_leave_the_state_unchanged():
    chain = train_chain(build_model(2), 5, 0, 100)
    stage, optimizer, before = chain.stages[0], chain.optimizers[0], copy_state(chain.optimizers[0])
    payload, saved_context = run_forward(chain, range(1))
    gradient = bytearray(run_forward(chain, range(1), 1, payload)[0])
    gradient[8:12] = np.float32(np.nan).tobytes()  # the first row's scale
    with pytest.raises(NonFiniteError):
        stage.backward(saved_context, gradient, accumulate=True)
    assert decode_sums(stage.take_feedback(is_remote=False))[1][0] == 0
    sums = bytes(stage.take_update(is_remote=True)[:-2]) + b"\xff\xff"
    for add_sums in (optimizer.add_update, lambda sums: optimizer.add_feedback(sums, Arrival(1, 1, 1))):
        with pytest.raises(NonFiniteError):
            add_sums(sums)
    optimizer.apply_update(5, 0.05)
    np.testing.assert_equal(optimizer.dump_state(), before)


def test_initial_weights_are_loaded_and_validated(tmp_path):
    trained, path = train_chain(build_model(2), 20, 0), str(tmp_path / "model.safetensors")
    save_file(trained.get_parameters(), path)
    loaded = train_chain(build_model(2, model={"initial_weights": path}, seed=1), 0, 0, 1)
    np.testing.assert_equal(loaded.get_parameters(), trained.get_parameters())
    for stage_count, settings, message in (
        (1, {}, "more blocks"),
        (3, {}, "no tensor 'blocks.2.up'"),
        (2, {"width": 8}, "has shape"),
        (2, {"initial_weights": str(tmp_path / "absent")}, "Cannot read"),
    ):
        with pytest.raises(DataError, match=message):
            train_chain(build_model(stage_count, model={"initial_weights": path} | settings), 0, 0, 1)


def test_saved_state_of_another_version_is_refused():
    model = build_model(2)
    state = copy_state(model.create_optimizer(0, None))
    state["optimizer/averages"][0] = 99
    with pytest.raises(DataError, match="version 99"):
        model.create_optimizer(0, state)


def test_evaluation_refuses_an_empty_set_and_transcripts():
    chain = train_chain(build_model(1), 1, 0)
    clips = Batch(np.zeros((2, 4, 6), np.float32), np.ones((2, 2), np.int32), np.array([3, 4]), np.array([1, 2]))
    for batches, message in (([], "no frames"), ([clips], "has transcripts")):
        with pytest.raises(DataError, match=message):
            chain.model.evaluate(chain.get_parameters(), batches)


@pytest.mark.parametrize("is_regression", [False, True])
def test_clips_train_and_evaluate_like_their_valid_frames(is_regression):
    class Frames(ToyDataset):
        def read_microbatches(self, ids):
            batch, row_count = super().read_microbatches(ids), 5 + ids.start % 20
            return Batch(batch.features[:row_count], batch.labels[:row_count])

    class Clips(Frames):
        def read_microbatches(self, ids):
            batch = super().read_microbatches(ids)
            lengths = np.array([2, len(batch.labels) - 2])
            features, labels = (np.full((2, 30, *a.shape[1:]), 99, a.dtype) for a in (batch.features, batch.labels))
            is_valid = np.arange(30) < lengths[:, None]
            features[is_valid], labels[is_valid] = batch.features, batch.labels
            return Batch(features, labels, lengths)

    datasets = Frames(is_regression), Clips(is_regression)
    expected, actual = (evaluate_chain(train_chain(build_model(3, item), 40, 5), item) for item in datasets)
    assert actual == pytest.approx(expected)


def test_frames_with_the_ignored_label_are_dropped_even_if_a_batch_has_no_others():
    class LabelledFrames(ToyDataset):
        def read_microbatches(self, ids):
            batch, row_count = super().read_microbatches(ids), ids.start % 3 * 10
            return Batch(batch.features[:row_count], batch.labels[:row_count])

    class AllFrames(ToyDataset):
        def read_microbatches(self, ids):
            batch = super().read_microbatches(ids)
            batch.labels[ids.start % 3 * 10 :] = IGNORED_LABEL
            return batch

    datasets = LabelledFrames(), AllFrames()
    expected, actual = (evaluate_chain(train_chain(build_model(3, item), 40, 5), item) for item in datasets)
    assert actual == expected


@pytest.mark.parametrize("is_backlogged", [False, True])
def test_payload_and_weights_may_be_read_only_views(is_backlogged):
    chain, results = train_chain(build_model(3), 5, 0, 100), []
    payload, stage = run_forward(chain, range(1))[0], chain.stages[1]
    for convert in (bytes, lambda data: memoryview(b"x" + data)[1:]):
        weights = stage.load_weights(convert(chain.optimizers[1].dump_weights()))
        output, saved_context = stage.forward(
            weights, range(1), convert(payload), accumulate=True, is_backlogged=is_backlogged
        )
        gradient = stage.backward(saved_context, convert(run_forward(chain, range(1), 2, output)[0]), accumulate=True)
        results.append((output, gradient, stage.take_update(is_remote=False), stage.take_feedback(is_remote=False)))
    assert results[0] == results[1]


def test_the_first_stage_reads_its_frames_once_unless_backlogged():
    class CountingDataset(ToyDataset):
        read_count = 0

        def read_microbatches(self, ids):
            self.read_count += 1
            return super().read_microbatches(ids)

    for is_backlogged in (False, True):
        dataset = CountingDataset()
        chain = train_chain(build_model(2, dataset), 0, 0, 1)
        payload, saved_context = run_forward(chain, range(1), is_backlogged=is_backlogged)
        assert (
            saved_context.nbytes <= 2048
            if is_backlogged
            else saved_context.nbytes > len(payload) + 2 * ROW_COUNT * FEATURE_COUNT
        )
        chain.stages[0].backward(saved_context, run_forward(chain, range(1), 1, payload)[0], accumulate=True)
        assert dataset.read_count == 1 + is_backlogged


@pytest.mark.parametrize("index", [0, 1])
def test_a_backward_pass_frees_the_saved_context_and_can_be_repeated(index):
    chain = train_chain(build_model(index + 2, wire_dtype="float32"), 5, 0, 100)
    payload, stage, results = b"", chain.stages[index], []
    for earlier_index in range(index + 1):
        payload, saved_context = run_forward(chain, range(1), earlier_index, payload)
    gradient = run_forward(chain, range(1), index + 1, payload)[0]
    for _ in range(2):
        input_gradient = stage.backward(saved_context, gradient, accumulate=True)
        results.append((input_gradient, decode_sums(stage.take_feedback(is_remote=False))[0]))
        assert saved_context.nbytes <= 2048
    assert results[0][0] == results[1][0]
    np.testing.assert_allclose(results[0][1], results[1][1], atol=1e-5)


@pytest.mark.parametrize("has_head", [False, True])
def test_state_of_version_4_keeps_its_weights_moments_and_bias(has_head):
    """Without `has_head`, the saved predictor is of the removed kind "regression", and a new head replaces it."""
    chain = train_chain(build_model(2, wire_dtype="float32", lookahead_steps=0), 300, 5, 600)
    current = copy_state(chain.optimizers[0])
    kept = [name for name in current if name.startswith("model/") or name == "optimizer/moments"]
    kept += ["predictor/up", "predictor/down", "predictor/out", "optimizer/predictor_moments"] if has_head else []
    bias = np.full(current["optimizer/moments"].shape[1], 1e-4, np.float32)
    averages = np.array([4, 300, ROW_COUNT, 0.5, 1.0, 5, 100, 1, 0])
    state = {name: current[name] for name in kept} | {"optimizer/averages": averages, "predictor/late_bias": bias}
    chain.optimizers[0] = chain.model.create_optimizer(0, state)
    migrated, loss = chain.optimizers[0].dump_state(), evaluate_chain(chain)["loss"]
    np.testing.assert_equal({name: migrated[name] for name in kept}, {name: current[name] for name in kept})
    assert chain.optimizers[0].get_metrics()["trust"] == has_head
    if has_head:
        np.testing.assert_allclose(migrated["predictor/first_filter/corrections"], 150 * ROW_COUNT * bias)
    for _ in range(300):
        chain.run_step()
    assert evaluate_chain(chain)["loss"] < loss


def test_a_narrower_saved_default_head_is_widened_without_changing_its_gradient():
    chain, sums = (
        train_chain(
            build_model(2, predictor={"hidden_width": 16}, lookahead_steps=0, wire_dtype="float32"), 50, 5, 600
        ),
        [],
    )
    widened = train_chain(build_model(2, wire_dtype="float32"), 0, 0, 1)
    widened.optimizers[0] = widened.model.create_optimizer(0, copy_state(chain.optimizers[0]))
    for item in (chain, widened):
        run_forward(item, range(1))
        sums.append(decode_sums(item.stages[0].take_update(is_remote=False))[0])
    stage_size = chain.optimizers[0].dump_state()["optimizer/moments"].shape[1]
    assert len(sums[1]) > len(sums[0])
    np.testing.assert_allclose(sums[1][:stage_size], sums[0][:stage_size], atol=1e-5)


@pytest.mark.parametrize(("item_bytes", "level_count"), [(1, 253), (2, 64000)])
@pytest.mark.parametrize("row_count", [5, 135])
def test_integer_boundaries_round_each_row_relative_to_its_own_magnitude(item_bytes, level_count, row_count):
    magnitudes = np.resize(np.float32([0, 1e-20, 1e-3, 1, 1e18]), row_count)
    values_WR = np.random.default_rng(0).standard_normal((7, row_count), np.float32) * magnitudes
    data = encode_boundary(values_WR, item_bytes)
    errors_WR = np.abs(decode_boundary(memoryview(b"x" + data)[1:], 7, item_bytes) - values_WR)
    assert len(data) == row_count * (4 + 7 * item_bytes)
    assert (errors_WR <= np.abs(values_WR).max(axis=0) / level_count).all()


def test_default_wire_type_keeps_branch_outputs_that_are_far_smaller_than_the_residual_stream(tmp_path):
    stage_count, path = 24, tmp_path / "model.safetensors"
    parameters = train_chain(build_model(stage_count), 0, 0, 100).get_parameters()

    def compute_activations(branch_gain, wire_dtype):
        save_file({name: value * (branch_gain if "down" in name else 1) for name, value in parameters.items()}, path)
        model = build_model(stage_count, model={"initial_weights": str(path)}, wire_dtype=wire_dtype)
        chain, payload = train_chain(model, 0, 0, 100), b""
        for index in range(stage_count - 1):
            payload, _ = run_forward(chain, range(1), index, payload)
        return decode_boundary(payload[8 + 4 * ROW_COUNT :], WIDTH, BOUNDARY_ITEM_BYTES[wire_dtype][0])

    change_WR, expected_WR = (
        compute_activations(0.02, wire_dtype) - compute_activations(0, wire_dtype)
        for wire_dtype in (TrainingSettings().wire_dtype, "float32")
    )
    assert np.linalg.norm(change_WR - expected_WR) < 0.05 * np.linalg.norm(expected_WR)


@pytest.mark.parametrize(
    ("rule", "learning_rate", "output_rate"),
    [("synthetic", 1e-3, 8e-3), ("synthetic", 0.01, 0.024), ("synthetic", 0.1, 0.1), ("backprop", 1e-3, 1e-3)],
)
def test_the_output_layer_has_a_higher_rate_under_the_synthetic_rule(rule, learning_rate, output_rate):
    model = build_model(2, rule=rule, learning_rate=learning_rate, warmup_steps=0, weight_decay=0, whitening=False)
    initial, stepped = (train_chain(model, step_count, 0, 100).get_parameters() for step_count in (0, 1))
    changes = [np.median(np.abs(stepped[name] - initial[name])) for name in ("output", "blocks.1.down")]
    assert changes == pytest.approx([output_rate, learning_rate], rel=0.01)
