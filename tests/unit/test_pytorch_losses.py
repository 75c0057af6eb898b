"""Losses, label layouts and extra inputs, against plain PyTorch on the whole step."""

from dataclasses import replace

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from kinetic.backends.pytorch.passes.boundary import Targets, decode_payload
from kinetic.data.factory.collation import join_batches
from kinetic.errors import ConfigError
from kinetic.interfaces import IGNORED_LABEL, Batch
from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain, SampleDataset, convert_to_tensors, create_model

CLASS_WEIGHTS, WIDTH = torch.tensor([20.0, 1, 0.01, 3]), 7


class Stage(nn.Linear):
    """Applies `before` to its inputs, its layer to the result, and `after` to the layer's result and the lengths."""

    def __init__(self, input_width, output_width, before=None, after=None):
        super().__init__(input_width, output_width)
        self.before, self.after = before or (lambda values, *_: values), after or (lambda *tensors: tensors)

    def forward(self, values, *lengths):
        return self.after(super().forward(self.before(values, *lengths)), *lengths)


def create_sgd(parameters, learning_rate):
    return torch.optim.SGD(parameters.values(), 1.0)


def create_factory(loss=None, boundary=None, before=None, after=None, **options):
    def build_pipeline():
        stages = [Stage(FEATURE_COUNT, WIDTH, after=boundary), Stage(WIDTH, CLASS_COUNT, before, after)]
        return Pipeline(stages, loss=loss() if isinstance(loss, type) else loss, **options)

    return build_pipeline


def create_mask(lengths, values):
    return torch.arange(values.shape[1]) < lengths[:, None]


def pool_frames(values, lengths):
    return (values * create_mask(lengths, values)[..., None]).sum(1) / lengths[:, None]


def ignore_labels(batch):
    is_empty = len(batch.labels) in (4, 16) and batch.features.flat[1] > 0  # some training microbatches
    is_ignored = (batch.features[..., 0] > 0.5) | is_empty
    return replace(batch, labels=np.where(is_ignored, IGNORED_LABEL, batch.labels))


def assign_clip_labels(batch):
    return replace(batch, labels=batch.labels[:, :1].repeat(batch.labels.shape[1], 1))


def subsample_labels(batch):
    return replace(batch, labels=batch.labels[:, ::2], label_lengths=batch.lengths // 2)


def assign_float_labels(batch):
    return replace(batch, labels=np.tanh(batch.features[..., :CLASS_COUNT]))


def compute_frame_loss(function):
    def compute_loss(outputs, labels, lengths, label_lengths=None):
        mask = create_mask(lengths if label_lengths is None else label_lengths, labels)
        return function(outputs[mask], labels[mask])

    return compute_loss


def compute_weighted_loss(outputs, labels):
    weights = CLASS_WEIGHTS[labels]
    return (functional.cross_entropy(outputs, labels, reduction="none") * weights).sum() / weights.sum()


def compute_clip_log_error(outputs, labels, lengths):
    return pool_frames((outputs - labels).square(), lengths).sum(1).log().mean()


def compute_clip_mean_ctc(logits, labels, lengths, label_lengths):
    return functional.ctc_loss(logits.log_softmax(-1).transpose(0, 1), labels, lengths, label_lengths)


def create_ctc_loss(compute_denominator):
    def compute_loss(logits, labels, *lengths):
        total = functional.ctc_loss(logits.log_softmax(-1).transpose(0, 1), labels, *lengths, reduction="sum")
        return total / compute_denominator(*lengths).sum()

    return compute_loss


def compute_positive_error(outputs, labels):
    return (outputs - labels)[labels > 0].square().mean()


def mask_later_labels(batch):
    """Labels of 9 are masked. The batches of the dry run have none, and microbatch 4 has no other."""
    index = [SampleDataset("regression").read_microbatches(range(i, i + 1)).features[0, 0] for i in range(6)]
    index = [*index, batch.features[0, 0]].index(batch.features[0, 0])
    return replace(
        batch, labels=np.where(np.arange(len(batch.labels))[:, None] < [0, 0, 9, 3, 16, 1, 2][index], 9, batch.labels)
    )


def compute_masked_error(outputs, labels):
    return ((outputs - labels).square() * (labels != 9)).sum() / (labels != 9).sum().clamp(min=1)


def select_first_clip(batch):
    """The frames of the class 9 are masked, and only clips that the dry run does not see have them."""
    seen = [SampleDataset("clips").read_microbatches(range(index, index + 1)).features[0, 0, 0] for index in (0, 1)]
    features, labels = batch.features[:1], batch.labels[:1].copy()
    labels[:, :3] = labels[:, :3] if features[0, 0, 0] in seen else 9
    return Batch(features, labels, batch.lengths[:1])


def compute_padded_entropy(outputs, labels, lengths):
    return functional.cross_entropy(outputs.mT, labels.where(create_mask(lengths, labels), 9), ignore_index=9)


def amplify_later_features(batch):
    return replace(
        batch, features=batch.features * np.where(mask_later_labels(batch).labels[:, :1] == 9, 9, 0.1).astype("f")
    )


def compute_trimmed_error(outputs, labels):
    """Leaves out the rows with large errors, of which the dry run has none."""
    errors = (outputs - labels).square().mean(1)
    return errors[errors < 4].sum() / (errors < 4).sum().clamp(min=1)


def clamp_gradient(values):
    if values.requires_grad:
        values.register_hook(lambda gradient: gradient.clamp(-1e-3, 1e-3))
    return (values,)


class MarginLoss(nn.Linear):
    def __init__(self):
        super().__init__(CLASS_COUNT, CLASS_COUNT, bias=False)

    def forward(self, embeddings, labels):
        logits = super().forward(functional.normalize(embeddings))
        return functional.cross_entropy(5 * (logits - 0.2 * functional.one_hot(labels, CLASS_COUNT)), labels)


FRAME_ENTROPY, TOKEN_CTC = compute_frame_loss(functional.cross_entropy), create_ctc_loss(lambda _, counts: counts)
STRIDED = {"before": lambda values, _: values[:, ::2], "after": lambda values, _: (values,)}
# The data, its transform, the options of `create_factory`, and the plain loss if it differs from `loss`.
RECIPES = {
    "class_weights": ("classes", None, {"loss": nn.CrossEntropyLoss(CLASS_WEIGHTS, label_smoothing=0.1)}, None),
    "class_weights_in_function": ("classes", None, {"loss": compute_weighted_loss}, None),
    "class_weights_on_clips": (
        "clips",
        None,
        {"loss": compute_weighted_loss},
        compute_frame_loss(compute_weighted_loss),
    ),
    "ignore_index": ("classes", None, {"loss": nn.CrossEntropyLoss(ignore_index=0)}, None),
    "ignored_labels": ("classes", ignore_labels, {}, functional.cross_entropy),
    "ignored_frame_labels": ("clips", ignore_labels, {"loss": nn.CrossEntropyLoss()}, FRAME_ENTROPY),
    "loss_parameters": ("classes", None, {"loss": MarginLoss}, None),
    "clip_mean_ctc": ("transcripts", None, {"loss": compute_clip_mean_ctc}, None),
    "ctc_by_frames": ("transcripts", None, {"loss": create_ctc_loss(lambda lengths, _: lengths)}, None),
    "ctc_with_end_token": ("transcripts", None, {"loss": create_ctc_loss(lambda _, counts: counts + 1)}, None),
    "clip_loss": ("clips", assign_float_labels, {"loss": compute_clip_log_error}, None),
    "mask_in_later_batches": ("regression", mask_later_labels, {"loss": compute_masked_error}, None),
    "mask_in_later_single_clips": ("clips", select_first_clip, {"loss": compute_padded_entropy}, None),
    "mask_from_outputs": ("regression", amplify_later_features, {"loss": compute_trimmed_error}, None),
    "clamping_hooks": (
        "classes",
        None,
        {"boundary": clamp_gradient, "after": clamp_gradient},
        functional.cross_entropy,
    ),
    "declared_denominator": (
        "regression",
        None,
        {"loss": compute_positive_error, "count_labels": lambda labels, _: (labels > 0).sum()},
        None,
    ),
    "masked_pooling": (
        "clips",
        assign_clip_labels,
        {"before": pool_frames},
        lambda outputs, labels, _: functional.cross_entropy(outputs, labels[:, 0]),
    ),
    "pooled_boundary": (
        "clips",
        assign_clip_labels,
        {"boundary": lambda *tensors: (pool_frames(*tensors),), "loss": compute_weighted_loss},
        lambda outputs, labels, _: compute_weighted_loss(outputs, labels[:, 0]),
    ),
    "strided_regression": (
        "clips",
        lambda batch: subsample_labels(assign_float_labels(batch)),
        STRIDED,
        compute_frame_loss(functional.mse_loss),
    ),
    "strided_classes": ("clips", subsample_labels, STRIDED | {"loss": "cross_entropy"}, FRAME_ENTROPY),
    "strided_boundary": (
        "clips",
        None,
        {"boundary": lambda values, _: (values[:, ::2],), "before": lambda values: values.repeat_interleave(2, 1)},
        FRAME_ENTROPY,
    ),
    "channel_first": (
        "clips",
        None,
        {
            "boundary": lambda values, _: (values.mT,),
            "before": lambda values: values.mT,
            "after": lambda values: (values.mT,),
        },
        lambda outputs, *others: FRAME_ENTROPY(outputs.mT, *others),
    ),
    "time_major": (
        "transcripts",
        None,
        {"boundary": lambda values, lengths: (values.transpose(0, 1), lengths)},
        lambda outputs, *others: TOKEN_CTC(outputs.transpose(0, 1), *others),
    ),
}


@pytest.mark.parametrize("name", RECIPES)
def test_a_step_and_its_held_out_loss_equal_those_of_pytorch_on_the_whole_step(name):
    kind, transform, options, compute_loss = RECIPES[name]
    factory = create_factory(**options, create_optimizer=create_sgd)
    chain, pipeline = Chain(factory, kind, transform=transform, rule="backprop", microbatches_per_step=6), factory()
    modules = {"0": pipeline.stages[0], "1": pipeline.stages[1]}
    model = nn.ModuleDict(modules | ({"loss": pipeline.loss} if isinstance(pipeline.loss, MarginLoss) else {}))
    model.load_state_dict(convert_to_tensors(chain.get_parameters()))
    batches = [chain.dataset.read_microbatches(range(index, index + 1)) for index in range(6)]
    batch = join_batches(batches)
    labels = torch.tensor(batch.labels, dtype=torch.float32 if batch.labels.dtype.kind == "f" else torch.int64)
    lengths = [torch.tensor(values) for values in (batch.lengths, batch.label_lengths) if values is not None]
    outputs = model["1"](*model["0"](torch.tensor(batch.features), *lengths[:1]))[0]
    loss = (compute_loss or pipeline.loss)(outputs, labels, *lengths)
    assert chain.model.evaluate(chain.get_parameters(), batches)["loss"] == pytest.approx(loss.item(), rel=1e-4)

    loss.backward()
    for index in range(len(batches)):
        chain.run_backward(*chain.run_forward(index, is_backlogged=index % 2))
    chain.apply_update(0)
    for key, parameter in model.named_parameters():
        np.testing.assert_allclose(chain.get_parameters()[key], (parameter - parameter.grad).detach(), atol=2e-5)


@pytest.mark.parametrize("name", RECIPES)
def test_the_built_in_head_learns_each_recipe(name):
    kind, transform, options, _ = RECIPES[name]
    chain = Chain(create_factory(**options), kind, transform=transform)
    initial_loss = chain.evaluate_model()["loss"]
    initial_head_loss = Chain(create_factory(**options), kind, transform=transform).measure_head_loss()
    assert chain.train_steps(range(50), delay=2).evaluate_model()["loss"] < initial_loss - 0.2 * abs(initial_loss)
    assert chain.measure_head_loss() < min(initial_loss, initial_head_loss)


def build_with_closure_parameter():
    margin_loss = MarginLoss()
    return create_factory(lambda outputs, labels: margin_loss(outputs, labels))()


def build_with_weight_penalty():
    stages = create_factory()().stages
    return Pipeline(stages, loss=lambda *arguments: functional.cross_entropy(*arguments) + stages[0].weight.norm())


class CountingLoss(nn.CrossEntropyLoss):
    def __init__(self):
        super().__init__()
        self.register_buffer("call_count", torch.tensor(0))

    def forward(self, outputs, labels):
        self.call_count += 1
        return super().forward(outputs, labels)


def compute_contrastive_loss(embeddings, labels):
    return functional.binary_cross_entropy_with_logits(embeddings @ embeddings.T, (labels == labels[:, None]).float())


@pytest.mark.parametrize(
    ("factory", "message"),
    [
        (build_with_closure_parameter, r"the loss.*parameter of shape \(4, 4\) that it would not train"),
        (build_with_weight_penalty, "earlier stages"),
        (create_factory(before=lambda values, layer=nn.PReLU(): layer(values)), "stage 1.*would not train"),  # noqa: B008
        (create_factory(CountingLoss), "modified its buffer 'call_count'"),
        (create_factory(compute_contrastive_loss), "Pipeline.count_labels"),
        (create_factory(lambda *arguments: functional.cross_entropy(*arguments).sqrt()), "Pipeline.count_labels"),
    ],
)
def test_a_recipe_whose_update_would_differ_from_pytorch_is_refused(factory, message):
    with pytest.raises(ConfigError, match=message):
        create_model(factory)


def test_a_summed_transcript_loss_and_pooling_over_different_frame_labels_are_refused():
    with pytest.raises(ConfigError, match="a mean, not a sum"):
        create_model(create_factory(create_ctc_loss(lambda *_: torch.ones(1))), "transcripts")
    with pytest.raises(ConfigError, match="different labels"):
        create_model(create_factory(before=pool_frames), "clips")


@pytest.mark.parametrize(("count_labels", "microbatch_count"), [(None, 1), (lambda *_: 1, 8)])
def test_a_loss_over_pairs_trains_on_one_microbatch_a_step_or_with_a_declared_weight(count_labels, microbatch_count):
    factory = create_factory(compute_contrastive_loss, count_labels=count_labels)
    chain = Chain(factory, microbatches_per_step=microbatch_count)
    assert 0.8 * chain.evaluate_model()["loss"] > chain.train_steps(range(40)).evaluate_model()["loss"]


def test_a_loss_that_is_part_of_the_model_keeps_its_name():
    def build_pipeline():
        model = nn.ModuleDict({"encoder": nn.Linear(FEATURE_COUNT, CLASS_COUNT), "criterion": MarginLoss()})
        return Pipeline([model["encoder"]], model=model, loss=model["criterion"])

    assert set(Chain(build_pipeline).get_parameters()) == {"encoder.weight", "encoder.bias", "criterion.weight"}


def test_a_split_sequential_saves_its_loss_and_evaluates_a_checkpoint_that_lacks_it():
    def build_pipeline():
        return Pipeline(nn.Sequential(nn.Linear(FEATURE_COUNT, 8), nn.Linear(8, CLASS_COUNT)), loss=MarginLoss())

    chain = Chain(build_pipeline, model={"stages": 2})
    expected, parameters = chain.evaluate_model(), chain.get_parameters()
    del parameters["loss.weight"]
    assert chain.model.evaluate(parameters, chain.dataset.iterate_validation()) == expected
    assert "accuracy" not in expected  # the outputs are embeddings


def test_extra_inputs_reach_the_stage_loss_and_metric_that_name_them_and_unused_ones_are_reported(caplog):
    class BiasedStage(nn.Linear):
        def forward(self, values, hint, labels, absent=None):
            assert absent is None and hint.argmax(1).equal(labels)
            return 0 * super().forward(values) + hint

    def add_extras(batch):
        hint, scale = np.eye(CLASS_COUNT, dtype=np.float32)[batch.labels], np.full(len(batch.labels), 3.0, np.float32)
        return replace(batch, extras={"hint": hint, "scale": scale, "speaker": np.zeros((len(hint), 10_000))})

    def build_pipeline():
        return Pipeline(
            [nn.Linear(FEATURE_COUNT, 8), nn.Linear(8, 8), BiasedStage(8, CLASS_COUNT)],
            loss=lambda outputs, labels, scale: functional.cross_entropy(scale[:, None] * outputs, labels),
            metrics={"scale": lambda outputs, labels, *, scale: scale.mean()},
        )

    chain = Chain(build_pipeline, transform=add_extras).train_steps(range(3), delay=1, is_backlogged=True)
    assert chain.evaluate_model() == pytest.approx({"loss": np.log1p(3 * np.exp(-3)), "accuracy": 1, "scale": 3}, 1e-5)
    assert "ignores the batch inputs speaker" in caplog.text
    assert len(chain.run_forward(0)[1][1].payload) < 10_000


def test_the_loss_of_float16_logits_is_summed_in_float32():
    def repeat_rows(batch):
        return Batch(batch.features.repeat(4096, 0), batch.labels.repeat(4096))

    chain = Chain(create_factory(after=lambda values: (0 * values).half()), transform=repeat_rows, rule="backprop")
    assert chain.train_steps([0]).leaders[-1].get_metrics()["loss"] == pytest.approx(np.log(CLASS_COUNT), rel=1e-5)


def test_a_loss_module_moves_to_the_device_of_the_outputs():
    stage = create_model(create_factory(nn.CrossEntropyLoss(CLASS_WEIGHTS))).create_stage(0)
    targets = Targets(torch.zeros(8, dtype=torch.int64), None, None, 0, label_count=8)
    assert stage._loss.compute_sum([torch.zeros(8, CLASS_COUNT, device="meta")], targets).is_meta


class MaskedPooling(nn.Linear):
    def forward(self, features, lengths):
        return pool_frames(super().forward(features), lengths)


@pytest.mark.parametrize(
    ("factory", "time_axis"),
    [
        (lambda: [MaskedPooling(FEATURE_COUNT, WIDTH), nn.Linear(WIDTH, CLASS_COUNT)], 1),
        (
            lambda: [
                nn.Conv1d(FEATURE_COUNT, WIDTH, 3, 2),
                nn.AdaptiveMaxPool1d(1),
                Stage(WIDTH, CLASS_COUNT, nn.Flatten()),
            ],
            2,
        ),
    ],
)
def test_a_clip_classifier_trains_on_batches_of_the_default_collate_function(factory, time_axis):
    def collate_clips(batch):
        features = np.moveaxis(batch.features, 1, time_axis)
        return Batch(
            features,
            (batch.labels == 1).any(1).astype(np.int32),
            extras={"lengths": batch.lengths},
            time_axis=time_axis,
        )

    chain = Chain(factory, "clips", transform=collate_clips, learning_rate=0.03)
    assert chain.train_steps(range(100), delay=2).evaluate_model()["accuracy"] > 0.9


def test_a_loss_that_computes_in_bfloat16_is_accepted_with_its_class_weights():
    chain = Chain(create_factory(lambda outputs, labels: compute_weighted_loss(outputs.bfloat16().float(), labels)))
    batches = [chain.dataset.read_microbatches(range(index, index + 1)) for index in range(6)]
    parts, whole = (chain.model.evaluate(chain.get_parameters(), items) for items in (batches, [join_batches(batches)]))
    assert chain.model.profile.chain["denominator"] == "class_weights"
    assert parts == pytest.approx(whole, rel=1e-3)


@pytest.mark.filterwarnings("ignore:`torch.jit.trace")
def test_the_ignored_class_of_a_large_vocabulary_is_found_behind_a_traced_stage():
    def build_pipeline():
        stage = torch.jit.trace(nn.Linear(FEATURE_COUNT, 5000), torch.zeros(1, FEATURE_COUNT))
        return Pipeline([stage], loss=nn.CrossEntropyLoss(ignore_index=70))

    chain, features = Chain(build_pipeline), np.random.default_rng(0).standard_normal((200, FEATURE_COUNT), np.float32)
    batches = [Batch(features, np.arange(200).clip(max=70)), Batch(9 * features, np.arange(200))]
    parts, whole = (chain.model.evaluate(chain.get_parameters(), items) for items in (batches, [join_batches(batches)]))
    assert parts == pytest.approx(whole, rel=1e-5)


class JointNetwork(nn.Linear):
    """Like a transducer's, it has outputs for each pair of a frame and a token."""

    def forward(self, values, lengths, labels):
        return super().forward(values)[:, :, None].expand(-1, -1, labels.shape[1], -1), lengths


def compute_token_loss(logits, labels, *_):
    return functional.cross_entropy(logits.mT, labels, ignore_index=0)


def build_transducer():
    return Pipeline(
        [Stage(FEATURE_COUNT, WIDTH), JointNetwork(WIDTH, CLASS_COUNT)],
        loss=lambda logits, labels, *_: compute_token_loss(logits[:, ::4].diagonal(0, 1, 2).mT, labels),
    )


@pytest.mark.parametrize(
    "factory", [create_factory(compute_token_loss, after=lambda values, _: values[:, ::4]), build_transducer]
)
def test_the_encoder_of_a_model_without_ctc_gets_a_head_that_learns_the_tokens(factory):
    def add_positions(batch):
        return replace(
            batch,
            features=batch.features + 4 * np.eye(FEATURE_COUNT, dtype="f")[np.arange(batch.features.shape[1]) // 4],
        )

    chain = Chain(factory, "transcripts", transform=add_positions).train_steps(range(200), delay=200)
    payloads = [chain.run_forward(index)[1][1].payload for index in range(200, 220)]
    samples = [decode_payload(payload, torch.device("cpu")) for payload in payloads]
    head_losses = [chain.stages[0]._head.predict_gradients(*sample, 0)[0] for sample in samples]
    assert np.mean(head_losses) < np.log(2)  # the least entropy of a token without the frames
