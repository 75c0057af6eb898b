"""The contract of losses and metrics: each program gives the result of plain PyTorch, or is refused with a remedy."""

import re
import sys
import types
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from kinetic.backends.pytorch.evaluation import user_metrics
from kinetic.data import Corpus
from kinetic.data.datasets import open_dataset, pin_dataset
from kinetic.data.settings import DataSettings
from kinetic.errors import ConfigError, DataError
from kinetic.learning.sums import view_sums
from kinetic.pytorch import Pipeline, compute_causal_lm_loss, compute_ctc_loss
from tests import pytorch_support
from tests.pytorch_support import Chain, convert_to_tensors
from tests.unit.test_pytorch_losses import create_sgd

EXAMPLE_COUNT, STEP_MICROBATCHES, WIDTH, TOKEN_COUNT = 24, 3, 8, 6
BATCH_REMEDY = r"function\(outputs, batch\)"
pytestmark = pytest.mark.filterwarnings("ignore:Using a target size")


def create_mask(lengths, values):
    return torch.arange(values.shape[1], device=values.device) < lengths[:, None]


def pool_frames(values, lengths):
    return (values * create_mask(lengths, values)[..., None]).sum(1) / lengths[:, None]


class Layer(nn.Linear):
    """Returns `function(layer, *inputs)`, where `layer` applies the weights."""

    def __init__(self, input_width, output_width, function=None):
        super().__init__(input_width, output_width)
        self.function = function or (lambda layer, values, *others: (layer(values), *others))

    def forward(self, *inputs):
        return self.function(super().forward, *inputs)


class LengthsLayer(Layer):
    def forward(self, features, lengths):
        return super().forward(features, lengths)


class Decoder(nn.Embedding):
    def forward(self, memory, lengths, decoder_input_ids):
        return super().forward(decoder_input_ids) + pool_frames(memory, lengths)[:, None, :TOKEN_COUNT]


@dataclass(frozen=True)
class Program:
    create_example: Callable[[int], dict[str, Any]]
    create_stages: Callable[[], list[nn.Module]]
    loss: Any = None
    metrics: dict[str, Any] = field(default_factory=dict)
    plain_loss: Any = None  # a function of the outputs and the batch; the default is the mean of `loss`
    plain_metrics: dict[str, Any] = field(default_factory=dict)
    label_padding: int | None = 0  # None selects Kinetic's collate function
    pass_lengths: bool = True
    has_collated_labels: bool = True  # shards have none
    class_count: int | None = None
    options: dict[str, Any] = field(default_factory=dict)


def collate_examples(label_padding, examples):
    def pad_tensors(tensors, padding):
        result = tensors[0].new_full((len(tensors), *np.max([item.shape for item in tensors], 0, initial=0)), padding)
        for index, item in enumerate(tensors):
            result[(index, *map(slice, item.shape))] = item
        return result

    def stack_values(key):
        tensors = [torch.as_tensor(example[key]) for example in examples]
        return (
            pad_tensors(tensors, (label_padding or 0) * (key == "labels")) if tensors[0].ndim else torch.stack(tensors)
        )

    return {key: stack_values(key) for key in examples[0]}


def list_examples(program):
    with torch.random.fork_rng([]):
        torch.manual_seed(0)
        return [program.create_example(index) | {"index": index} for index in range(EXAMPLE_COUNT)]


@pytest.fixture
def create_chain(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))

    def create_chain(program, create_optimizer=None, tokenizer=None, **training):
        examples = list_examples(program)
        collate = None if program.label_padding is None else partial(collate_examples, program.label_padding)
        corpus = Corpus(examples, examples, collate=collate, lengths=[1] * EXAMPLE_COUNT, tokenizer=tokenizer)
        corpus = replace(corpus, class_count=program.class_count)
        monkeypatch.setitem(sys.modules, "contract_data", types.SimpleNamespace(build_corpus=lambda: corpus))
        settings = DataSettings(
            factory="contract_data:build_corpus", microbatch_frames=4, bucket_clips=False, has_blank=False
        )
        dataset = open_dataset(settings, seed=0, total_frames=None, epochs=20)
        if not program.has_collated_labels:
            read_microbatches = dataset.read_microbatches
            dataset.read_microbatches = lambda ids: replace(read_microbatches(ids), collated_labels=None)
        monkeypatch.setattr(pytorch_support, "SampleDataset", lambda *_: dataset)

        def build_pipeline():
            metrics = {name: item() if isinstance(item, type) else item for name, item in program.metrics.items()}
            options = {"create_optimizer": create_optimizer, "pass_lengths": program.pass_lengths} | program.options
            return Pipeline(program.create_stages(), loss=program.loss, metrics=metrics, **options)

        chain = Chain(build_pipeline, **{"microbatches_per_step": STEP_MICROBATCHES} | training)
        pin_dataset(settings, dataset, is_dense_model=False, is_ctc_model=chain.model.profile.chain["has_blank"])
        return chain

    return create_chain


def run_plain_model(program, model, examples):
    batch = collate_examples(program.label_padding, examples)
    outputs = (
        (batch["features"], batch["lengths"]) if program.pass_lengths and "lengths" in batch else batch["features"]
    )
    for stage in model:
        named = {"decoder_input_ids": batch["decoder_input_ids"]} if isinstance(stage, Decoder) else {}
        outputs = stage(*outputs, **named) if isinstance(outputs, tuple) else stage(outputs)
    return outputs[0] if isinstance(outputs, tuple) and len(outputs) == 1 else outputs, batch


def compute_plain_value(function, outputs, batch):
    result = function(outputs, batch)
    return result[0] / result[1] if isinstance(result, tuple) else result


# Examples


def create_clip(index, **fields):
    length = 6 + index % 7
    return {"features": torch.randn(length, 3), "lengths": length} | fields


def create_mixture(index):
    sources = torch.randn(2, 20 + index)
    return {"features": sources.sum(0), "labels": sources, "lengths": 20 + index}


def create_cropped_mixture(index):
    return create_mixture(0)


def create_padded_clip(index):
    """As many targets as frames."""
    features = torch.randn(9, 3)
    return {"features": features, "labels": 1 + features[:, 0], "lengths": 4 + index % 6}


def create_scalar_target(index, shape=()):
    features = torch.randn(3)
    return {"features": features, "labels": features[0].reshape(shape)}


def create_frame_targets(index):
    clip = create_clip(index)
    return clip | {"labels": clip["features"][:, 0].clone()}


def create_frame_classes(index):
    clip = create_clip(index)
    return clip | {"labels": clip["features"].argmax(1)}


def create_class(index):
    features = torch.randn(3)
    return {"features": features, "labels": features.argmax()}


def create_transcript(index, first_id=1):
    tokens = (index + torch.arange(1 + index % 3)) % (TOKEN_COUNT - 1) + first_id
    return create_clip(index, labels=tokens, label_lengths=len(tokens))


def create_translation(index):
    example = create_transcript(index)
    return example | {"decoder_input_ids": functional.pad(example["labels"][:-1], (1, 0))}


def create_text(index, convert_tokens=lambda tokens: (tokens, tokens)):
    features, labels = convert_tokens((index + torch.arange(5 + index % 4)) % TOKEN_COUNT)
    return {"features": features, "labels": labels, "lengths": len(features)}


def create_prompt(tokens):
    return tokens, tokens.where(torch.arange(len(tokens)) > 1, -100)


def create_masked_text(index):
    """One scored token of each example is unchanged."""
    return create_text(index, lambda tokens: (tokens.index_fill(0, torch.tensor(3), 0), create_prompt(tokens)[1]))


def create_spoken_text(index):
    text = create_text(index)
    return create_clip(6, labels=functional.pad(text["labels"], (0, 12 - text["lengths"]), value=-100)) | {
        "tokens": functional.pad(text["labels"], (0, 12 - text["lengths"]))
    }


# Models


def create_stages(output_width, function=None):
    return lambda: [Layer(3, WIDTH), Layer(WIDTH, output_width, function)]


def create_separator():
    return [
        Layer(1, WIDTH, lambda layer, waveforms, _: layer(waveforms[..., None])),
        Layer(WIDTH, 2, lambda layer, values: layer(values).mT),
    ]


def create_fixed_length_model(output_width, function):
    def add_positions(layer, features, _):
        return layer(features + torch.eye(9, 3, device=features.device))

    return lambda: [LengthsLayer(3, WIDTH, add_positions), Layer(WIDTH, output_width, function)]


def create_language_model(function=None):
    return [nn.Embedding(TOKEN_COUNT, WIDTH), Layer(WIDTH, TOKEN_COUNT, function)]


class TokenReader(nn.Embedding):
    def forward(self, values, lengths, tokens):
        return values + super().forward(tokens)


def compute_flat_outputs(layer, values, *_):
    return layer(values)[..., 0]


def compute_task_outputs(layer, values, lengths):
    """Subsampled frames, their padding mask, a vector for each clip, and an auxiliary loss."""
    frames, lengths = layer(values[:, ::2]), (lengths + 1) // 2
    return frames, ~create_mask(lengths, frames), pool_frames(frames, lengths), layer(values.new_ones(WIDTH)).sum()


# Losses and metrics


def compute_source_error(outputs, batch):
    is_valid = create_mask(batch["lengths"], outputs.mT)
    return (outputs - batch["labels"]).square().mT[is_valid].sum(), 2 * is_valid.sum()


def compute_vector_error(outputs, batch):
    return (outputs - batch["labels"]).square().sum(), len(outputs)


def compute_frame_error(outputs, batch):
    errors = (outputs - batch["labels"])[create_mask(batch["lengths"], outputs)]
    return errors.square().sum(), len(errors)


def compute_last_frame_error(outputs, batch):
    targets = batch["labels"].numpy()[np.arange(len(outputs)), batch["lengths"].numpy() - 1]
    return np.abs(outputs[:, 0].numpy() - targets).sum(), len(outputs)


def compute_last_frame_mean(outputs, labels, lengths):
    return np.abs(outputs[:, 0].numpy() - labels.numpy()[np.arange(len(labels)), lengths.numpy() - 1]).mean()


def compute_first_frame_mean(outputs, labels, lengths):
    return np.abs(outputs[:, 0].numpy() - labels.numpy()[:, 0]).mean()


def compute_masked_mean(outputs, labels, lengths):
    return (outputs - labels).square().mean(1)[torch.arange(outputs.shape[-1]) < lengths[:, None]].mean()


def compute_hard_example_loss(outputs, batch):
    """Its count depends on the outputs, and is 0 for some microbatches."""
    errors = (outputs[:, 0] - batch["labels"]).square()
    return errors[errors > 1].sum(), (errors > 1).sum()


def compute_subsampled_ctc(outputs, batch):
    logits, lengths = outputs
    arguments = logits.log_softmax(-1).transpose(0, 1), batch["labels"], lengths, batch["label_lengths"]
    return functional.ctc_loss(*arguments, reduction="sum"), batch["label_lengths"].sum()


def compute_task_loss(outputs, batch):
    frames, is_padding, vectors, penalty = outputs
    clip_losses = (frames.square().sum(2) * ~is_padding).sum(1) / 9 + penalty.square()
    return (
        batch["weight"] * (clip_losses + functional.cross_entropy(vectors, batch["labels"], reduction="none"))
    ).sum(), (batch["weight"].sum())


def compute_token_entropy(outputs, batch, ignored_label=-100):
    logits, labels = outputs[0] if isinstance(outputs, tuple) else outputs, batch["labels"]
    total = functional.cross_entropy(logits.mT, labels, ignore_index=ignored_label, reduction="sum")
    return total, (labels != ignored_label).sum()


def compute_next_token_mean(outputs, batch):
    logits = outputs[0] if isinstance(outputs, tuple) else outputs
    labels = batch["labels"].where(create_mask(batch["lengths"], logits), -100)
    return functional.cross_entropy(logits[:, :-1].mT, labels[:, 1:])


def compute_plain_ctc(outputs, batch, blank=TOKEN_COUNT - 1):
    arguments = outputs[0].log_softmax(-1).transpose(0, 1), batch["labels"], outputs[1], batch["label_lengths"]
    return functional.ctc_loss(*arguments, blank, "sum") / batch["label_lengths"].sum()


def compute_squared_error(outputs, batch):
    return functional.mse_loss(outputs.flatten(), batch["labels"].flatten())


def compute_absolute_error(outputs, batch):
    return functional.l1_loss(outputs.flatten(), batch["labels"].flatten())


def compute_numpy_error(outputs, labels):
    return np.abs(outputs.numpy() - labels.numpy()).mean()


def compute_list_agreement(outputs, labels):
    return np.mean((np.array(outputs.tolist()) > 0.5) == (np.array(labels.tolist()) > 0.5))


def compute_ranking_error(outputs, labels):
    return (outputs - outputs.T - (labels - labels.T)).square().mean()


def compute_truncated_error(outputs, labels):
    count = min(outputs.numel(), labels.shape[-1])
    return functional.mse_loss(outputs.flatten()[:count], labels[..., :count])


def compute_clip_errors(compute_error, outputs, labels, lengths):
    clips = zip(outputs, labels, lengths, strict=True)
    return sum(compute_error(first[:length], second[:length]) for first, second, length in clips) / len(lengths)


def compute_macro_f1(outputs, labels):
    confusion = torch.bincount(3 * labels + outputs.argmax(1), minlength=9).reshape(3, 3)
    return (2 * confusion.diag() / (confusion.sum(0) + confusion.sum(1))).nanmean()


def compute_root_error(outputs, labels):
    return functional.mse_loss(outputs, labels).sqrt()


class MacroF1:
    """It has the interface of TorchMetrics."""

    def reset(self):
        self.batches = []

    def update(self, outputs, labels):
        self.batches.append((outputs, labels))

    def compute(self):
        return compute_macro_f1(*map(torch.cat, zip(*self.batches, strict=True)))


class BatchScores(MacroF1):
    def update(self, outputs, batch):
        super().update(outputs, batch["labels"])

    def compute(self):
        return {"f1": super().compute(), "rows": sum(len(labels) for _, labels in self.batches)}


class ClassCounts(MacroF1):
    def compute(self):
        return torch.bincount(self.batches[0][1], minlength=3)


def pass_labels(function):
    return lambda outputs, batch: function(outputs[0] if isinstance(outputs, tuple) else outputs, batch["labels"])


def pass_frames(function):
    def compute_value(outputs, batch):
        outputs = outputs[0] if isinstance(outputs, tuple) else outputs
        is_valid = create_mask(batch["lengths"], outputs)
        return function(outputs[is_valid], batch["labels"][is_valid])

    return compute_value


def pass_clips(function):
    return lambda outputs, batch: function(outputs, batch["labels"], batch["lengths"])


COLUMN_MODEL, FLAT_MODEL = (
    create_stages(1, lambda layer, values, *_: layer(values)),
    create_stages(1, compute_flat_outputs),
)
COLUMN_TARGETS = partial(create_scalar_target, shape=(1,))
CLASSIFIER = Program(create_class, create_stages(3), plain_loss=pass_labels(functional.cross_entropy))
LANGUAGE_MODEL = Program(create_text, create_language_model, label_padding=-100, pass_lengths=False)
FRAME_VALUES = Program(create_frame_targets, FLAT_MODEL, nn.MSELoss(), plain_loss=compute_frame_error)
ONE_LENGTH_VECTORS = Program(
    create_padded_clip, create_fixed_length_model(9, lambda layer, values: layer(values[:, 8])), label_padding=None
)
ONE_LENGTH_FRAMES = Program(create_padded_clip, create_fixed_length_model(1, compute_flat_outputs), label_padding=None)
CLIP_ERRORS = {
    "torch": partial(compute_clip_errors, compute_truncated_error),
    "numpy": partial(compute_clip_errors, compute_numpy_error),
}

BATCH_LOSSES = {
    "sources_of_unequal_length": Program(create_mixture, create_separator, compute_source_error, label_padding=None),
    "sources_of_a_collate_function": Program(
        create_mixture, create_separator, compute_source_error, {"error": compute_source_error}
    ),
    "vector_as_long_as_the_clip": replace(ONE_LENGTH_VECTORS, loss=compute_vector_error),
    "frame_values_of_one_length": replace(ONE_LENGTH_FRAMES, loss=compute_frame_error),
    "frame_values": Program(create_frame_targets, FLAT_MODEL, compute_frame_error, label_padding=None),
    "count_from_outputs": Program(create_scalar_target, COLUMN_MODEL, compute_hard_example_loss),
    "labels_padded_with_minus_1": Program(
        create_frame_classes, create_stages(3), partial(compute_token_entropy, ignored_label=-1), label_padding=-1
    ),
    "several_classes_for_each_example": Program(
        lambda index: {"features": (values := torch.randn(3)), "labels": (values.repeat(2) > 0).long()},
        create_stages(6),
        lambda outputs, batch: (
            functional.binary_cross_entropy_with_logits(outputs, batch["labels"].float(), reduction="sum"),
            outputs.numel(),
        ),
    ),
    "labels_of_four_dimensions": Program(
        lambda index: (clip := create_clip(index)) | {"labels": clip["features"][:, :, None].repeat(1, 1, 2)},
        create_stages(6, lambda layer, values, _: layer(values).unflatten(2, (3, 2))),
        compute_frame_error,
    ),
    "subsampled_ctc": Program(
        create_transcript,
        create_stages(TOKEN_COUNT, lambda layer, values, lengths: (layer(values[:, ::2]), (lengths + 1) // 2)),
        compute_subsampled_ctc,
    ),
    "several_outputs_and_an_extra_input": Program(
        lambda index: create_clip(index, labels=index % 3, weight=1.0 + index % 4),
        create_stages(3, compute_task_outputs),
        compute_task_loss,
    ),
    "sequence_to_sequence": Program(
        create_translation,
        lambda: [Layer(3, WIDTH), Decoder(TOKEN_COUNT, TOKEN_COUNT)],
        compute_token_entropy,
        label_padding=-100,
    ),
    "causal_language_model": replace(LANGUAGE_MODEL, loss=compute_causal_lm_loss, plain_loss=compute_next_token_mean),
    "causal_language_model_padded_with_0": replace(
        LANGUAGE_MODEL, loss=compute_causal_lm_loss, plain_loss=compute_next_token_mean, label_padding=None
    ),
}
EXACT_PROGRAMS = BATCH_LOSSES | {
    "masked_language_model": replace(
        LANGUAGE_MODEL, create_example=create_masked_text, plain_loss=compute_token_entropy
    ),
    "shifted_labels": replace(
        LANGUAGE_MODEL,
        create_example=partial(create_text, convert_tokens=lambda tokens: (tokens[:-1], tokens[1:])),
        plain_loss=compute_token_entropy,
    ),
    "model_that_shifts_its_input": replace(
        LANGUAGE_MODEL,
        create_stages=partial(
            create_language_model, lambda layer, values: layer(functional.pad(values, (0, 0, 1, -1)))
        ),
        plain_loss=compute_token_entropy,
    ),
    "padded_loss_that_shifts": replace(
        LANGUAGE_MODEL,
        loss=lambda logits, labels, lengths: functional.cross_entropy(logits[:, :-1].mT, labels[:, 1:]),
        plain_loss=compute_next_token_mean,
    ),
    "ctc_with_the_blank_last": Program(
        partial(create_transcript, first_id=0),
        create_stages(TOKEN_COUNT),
        partial(compute_ctc_loss, blank=TOKEN_COUNT - 1),
        plain_loss=compute_plain_ctc,
        label_padding=-100,
    ),
    "stateful_metric": replace(
        CLASSIFIER, metrics={"f1": MacroF1}, plain_metrics={"f1": pass_labels(compute_macro_f1)}
    ),
    "stateful_metric_of_the_batch": replace(
        CLASSIFIER,
        metrics={"score": BatchScores},
        plain_metrics={"score_f1": pass_labels(compute_macro_f1), "score_rows": lambda *_: EXAMPLE_COUNT},
    ),
    "function_that_is_no_mean": replace(
        CLASSIFIER, metrics={"f1": compute_macro_f1}, plain_metrics={"f1": pass_labels(compute_macro_f1)}
    ),
    "root_of_a_mean_over_frames": replace(
        FRAME_VALUES, metrics={"error": compute_root_error}, plain_metrics={"error": pass_frames(compute_root_error)}
    ),
    "numpy_metric_of_the_batch": replace(FRAME_VALUES, metrics={"error": compute_last_frame_error}),
    "pairwise_metric": Program(
        COLUMN_TARGETS,
        COLUMN_MODEL,
        metrics={"error": compute_ranking_error},
        plain_loss=compute_squared_error,
        plain_metrics={"error": pass_labels(compute_ranking_error)},
    ),
    "loss_that_truncates": Program(
        create_scalar_target, FLAT_MODEL, compute_truncated_error, plain_loss=compute_squared_error
    ),
}
for name, function in {"first": compute_first_frame_mean, "last": compute_last_frame_mean, **CLIP_ERRORS}.items():
    EXACT_PROGRAMS[f"metric_of_clips_{name}"] = replace(
        FRAME_VALUES, metrics={"error": function}, plain_metrics={"error": pass_clips(function)}
    )
for name, function in {"numpy": compute_numpy_error, "lists": compute_list_agreement}.items():
    for shape, parts in {"flat": (create_scalar_target, FLAT_MODEL), "column": (COLUMN_TARGETS, COLUMN_MODEL)}.items():
        EXACT_PROGRAMS[f"{name}_metric_of_{shape}_targets"] = Program(
            *parts, nn.MSELoss(), {"error": function}, compute_squared_error, {"error": pass_labels(function)}
        )

# Each program, and a pattern of its error message.
REFUSED_PROGRAMS = {
    "causal_language_model": (LANGUAGE_MODEL, "does not shift.*compute_causal_lm_loss"),
    "causal_language_model_with_a_prompt": (
        replace(LANGUAGE_MODEL, create_example=partial(create_text, convert_tokens=create_prompt)),
        "does not shift",
    ),
    "causal_language_model_with_a_loss_of_frames": (
        replace(LANGUAGE_MODEL, loss=lambda logits, labels: functional.cross_entropy(logits[:-1], labels[1:])),
        "does not shift",
    ),
    "labels_that_equal_an_extra_input": (
        Program(create_spoken_text, lambda: [Layer(3, TOKEN_COUNT), TokenReader(TOKEN_COUNT, TOKEN_COUNT)]),
        "equal the input 'tokens'",
    ),
    "ctc_padded_with_its_blank": (
        Program(
            lambda index: create_clip(index, labels=torch.ones(1 + index % 3, dtype=torch.int64)),
            create_stages(TOKEN_COUNT),
            partial(compute_ctc_loss, blank=5),
            label_padding=5,
            class_count=TOKEN_COUNT,
        ),
        "has the CTC blank, id 5",
    ),
    "built_in_ctc_with_token_0": (
        Program(partial(create_transcript, first_id=0), create_stages(TOKEN_COUNT)),
        "reserved for the CTC blank, unless the loss sets `blank`",
    ),
    "sources_of_unequal_length": (
        Program(create_mixture, create_separator, compute_masked_mean, label_padding=None),
        "a loss with a `batch` parameter",
    ),
    "lengths_of_sources": (Program(create_cropped_mixture, create_separator, compute_masked_mean), BATCH_REMEDY),
    "vector_as_long_as_the_clip": (ONE_LENGTH_VECTORS, BATCH_REMEDY),
    "frame_values_of_one_length": (replace(ONE_LENGTH_FRAMES, loss=nn.L1Loss()), BATCH_REMEDY),
    "numpy_metric_of_other_shapes": (
        Program(create_scalar_target, COLUMN_MODEL, metrics={"error": compute_numpy_error}),
        BATCH_REMEDY,
    ),
    "truncating_loss_of_other_shapes": (
        Program(create_scalar_target, COLUMN_MODEL, compute_truncated_error),
        BATCH_REMEDY,
    ),
    "metric_without_the_batch": (
        replace(FRAME_VALUES, loss=compute_frame_error, metrics={"error": nn.L1Loss()}),
        f"metric 'error'.*{BATCH_REMEDY}",
    ),
    "mean_of_the_batch": (replace(FRAME_VALUES, loss=compute_squared_error), r"must return \(sum, count\)"),
    "mean_of_the_batch_as_a_metric": (
        replace(FRAME_VALUES, metrics={"error": compute_absolute_error}),
        r"'error'.*must return \(sum, count\)",
    ),
    "count_with_a_gradient": (
        replace(FRAME_VALUES, loss=lambda outputs, batch: (outputs.sum(), outputs.exp().sum())),
        "the count has a gradient",
    ),
    "count_and_count_labels": (
        replace(FRAME_VALUES, loss=compute_frame_error, options={"count_labels": lambda *_: 1}),
        "remove Pipeline.count_labels",
    ),
    "stateful_metric_of_each_class": (replace(CLASSIFIER, metrics={"counts": ClassCounts}), "must return a number"),
}
for name in ("first", "last", *CLIP_ERRORS):
    program = replace(EXACT_PROGRAMS[f"metric_of_clips_{name}"], has_collated_labels=False)
    REFUSED_PROGRAMS[f"metric_of_clips_{name}_from_shards"] = program, BATCH_REMEDY
for name in (
    "pairwise_metric",
    "loss_that_truncates",
    "numpy_metric_of_flat_targets",
    "lists_metric_of_column_targets",
):
    REFUSED_PROGRAMS[f"{name}_from_shards"] = replace(EXACT_PROGRAMS[name], has_collated_labels=False), BATCH_REMEDY


@pytest.mark.parametrize("step_microbatches", [1, STEP_MICROBATCHES])
@pytest.mark.parametrize("name", EXACT_PROGRAMS)
def test_a_step_and_the_held_out_values_equal_those_of_pytorch_on_one_batch(create_chain, name, step_microbatches):
    program = EXACT_PROGRAMS[name]
    chain = create_chain(program, create_sgd, rule="backprop", microbatches_per_step=step_microbatches)
    model, examples = nn.ModuleList(program.create_stages()), list_examples(program)
    model.load_state_dict(convert_to_tensors(chain.get_parameters()))
    plain_loss = program.plain_loss or program.loss
    with torch.no_grad():
        sample = run_plain_model(program, model, examples)
        functions = {"loss": plain_loss} | (program.plain_metrics or program.metrics)
        expected = {key: float(compute_plain_value(function, *sample)) for key, function in functions.items()}
    for _ in range(2):  # The second evaluation must not include the first one's batches.
        actual = chain.evaluate_model()
        assert {key: actual[key] for key in expected} == pytest.approx(expected, rel=1e-4)

    batches = [chain.dataset.read_microbatches(range(index, index + 1)) for index in range(step_microbatches)]
    step_examples = [examples[index] for batch in batches for index in batch.extras["index"]]
    compute_plain_value(plain_loss, *run_plain_model(program, model, step_examples)).backward()
    for index in range(step_microbatches):
        chain.run_backward(*chain.run_forward(index, is_backlogged=index % 2))
    chain.apply_update(0)
    for key, parameter in model.named_parameters():
        np.testing.assert_allclose(chain.get_parameters()[key], (parameter - parameter.grad).detach(), atol=2e-5)


@pytest.mark.parametrize("name", REFUSED_PROGRAMS)
def test_a_program_without_one_right_result_is_refused_with_the_remedy(create_chain, name):
    program, message = REFUSED_PROGRAMS[name]
    with pytest.raises((ConfigError, DataError), match=message):
        create_chain(program)


@pytest.mark.parametrize("name", BATCH_LOSSES)
def test_the_built_in_head_learns_a_loss_that_takes_the_batch(create_chain, name):
    def measure_head_loss():
        weights = chain.weights[0]._replace(needs_head=True)
        for index in range(EXAMPLE_COUNT // 4):
            chain.stages[0].forward(weights, range(index, index + 1), b"", accumulate=True, is_backlogged=False)
        statistics = view_sums(chain.stages[0].take_update(is_remote=False)).statistics
        return statistics.loss_sum / statistics.row_count

    chain = create_chain(BATCH_LOSSES[name], microbatches_per_step=1)
    initial_loss, initial_head_loss = chain.evaluate_model()["loss"], measure_head_loss()
    assert chain.train_steps(range(80), delay=2).evaluate_model()["loss"] < 0.9 * initial_loss
    assert measure_head_loss() < 0.9 * initial_head_loss


@pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a CUDA device")
@pytest.mark.parametrize("name", [name for name in EXACT_PROGRAMS if not re.search("numpy|metric_of_clips", name)])
def test_training_on_cuda_equals_training_on_the_cpu(create_chain, name):
    expected, actual = (
        create_chain(EXACT_PROGRAMS[name], model={"device": device}).train_steps(range(12), delay=1).evaluate_model()
        for device in ("cpu", "cuda")
    )
    assert actual == pytest.approx(expected, rel=1e-2)


def test_the_head_of_the_user_returns_all_outputs_for_a_loss_that_takes_the_batch(create_chain):
    program = BATCH_LOSSES["several_outputs_and_an_extra_input"]
    chain = create_chain(replace(program, options={"create_head": lambda _: program.create_stages()[1]}))
    assert 0.9 * chain.evaluate_model()["loss"] > chain.train_steps(range(40), delay=2).evaluate_model()["loss"]


def test_stacked_microbatches_of_other_label_shapes_are_refused(create_chain):
    with pytest.raises(ConfigError, match=r"cluster\.batch_microbatches"):
        create_chain(BATCH_LOSSES["sources_of_unequal_length"]).dataset.read_microbatches(range(3))


@pytest.mark.parametrize("name", ["numpy_metric_of_flat_targets", "metric_of_clips_numpy", "function_that_is_no_mean"])
def test_only_a_mean_continues_once_the_held_out_outputs_exceed_their_limit(create_chain, monkeypatch, name):
    chain = create_chain(EXACT_PROGRAMS[name])
    expected = chain.evaluate_model()
    monkeypatch.setattr(user_metrics, "KEPT_BYTES_MAX", 1)
    if name == "function_that_is_no_mean":
        with pytest.raises(ConfigError, match=r"'f1'.*not a mean.*`compute`"):
            chain.evaluate_model()
    else:
        assert chain.evaluate_model() == pytest.approx(expected, rel=1e-5)


def test_a_metric_that_reads_what_a_stage_has_stored_is_a_mean_over_batches(create_chain):
    stored = []

    def store_outputs(layer, values):
        stored[:] = [layer(values).detach()]
        return layer(values)

    metrics = {"stored": lambda *_: stored[0].mean(), "direct": lambda outputs, _: outputs.mean()}
    values = create_chain(
        replace(CLASSIFIER, create_stages=create_stages(3, store_outputs), metrics=metrics)
    ).evaluate_model()
    assert values["stored"] == pytest.approx(values["direct"], rel=1e-4)


def test_the_word_error_rate_finds_a_separator_at_id_0_if_the_blank_is_last(create_chain):
    class Letters(list):
        def encode(self, text):
            return [self.index(letter) for letter in text]

    def create_example(index):
        tokens = torch.tensor([1, 2, 0, 3, 4])
        return {"features": functional.one_hot(tokens, TOKEN_COUNT).float(), "labels": "ab|cd"}

    program = Program(create_example, lambda: [Layer(TOKEN_COUNT, TOKEN_COUNT)], partial(compute_ctc_loss, blank=5))
    chain = create_chain(replace(program, label_padding=None), tokenizer=Letters("|abcd-"))
    parameters = {"0.weight": np.eye(TOKEN_COUNT, dtype="f")[[0, 1, 2, 4, 3, 5]], "0.bias": np.zeros(TOKEN_COUNT, "f")}
    assert chain.model.evaluate(parameters, chain.dataset.iterate_validation())["word_error_rate"] == 0.5


def compute_unmasked_entropy(outputs, batch):
    logits = outputs[0] if isinstance(outputs, tuple) else outputs
    return functional.cross_entropy(logits.mT, batch["labels"], reduction="sum"), batch["labels"].numel()


def compute_broadcast_error(outputs, labels):
    return np.abs(outputs.numpy()[:, None] - labels.numpy()).mean()


MISTAKEN_PROGRAMS = {
    "batch_loss_that_scores_padding": Program(create_frame_classes, create_stages(3), compute_unmasked_entropy),
    "lengths_loss_that_scores_padding": Program(
        create_frame_classes,
        create_stages(3),
        lambda logits, labels, lengths: functional.cross_entropy(logits.mT, labels),
        plain_loss=compute_unmasked_entropy,
    ),
    "batch_loss_that_does_not_shift": replace(LANGUAGE_MODEL, loss=compute_token_entropy),
    "lengths_loss_that_does_not_shift": replace(
        LANGUAGE_MODEL,
        loss=lambda logits, labels, lengths: functional.cross_entropy(logits.mT, labels),
        plain_loss=compute_token_entropy,
    ),
    "numpy_metric_that_adds_an_axis": replace(
        EXACT_PROGRAMS["numpy_metric_of_flat_targets"],
        metrics={"error": compute_broadcast_error},
        plain_metrics={"error": pass_labels(compute_broadcast_error)},
    ),
}


@pytest.mark.parametrize("name", MISTAKEN_PROGRAMS)
def test_a_mistake_that_is_not_refused_gives_the_values_and_the_step_of_pytorch(create_chain, name):
    """Bugs 466 and 477. The results depend on the batch, so both get the same one."""
    program = MISTAKEN_PROGRAMS[name]
    chain = create_chain(program, create_sgd, rule="backprop", microbatches_per_step=1)
    model, examples = nn.ModuleList(program.create_stages()), list_examples(program)
    model.load_state_dict(convert_to_tensors(chain.get_parameters()))
    batch = chain.dataset.read_microbatches(range(1))
    batch_examples, plain_loss = (
        [examples[index] for index in batch.extras["index"]],
        program.plain_loss or program.loss,
    )
    with torch.no_grad():
        sample = run_plain_model(program, model, batch_examples)
        functions = {"loss": plain_loss} | program.plain_metrics
        expected = {key: float(compute_plain_value(function, *sample)) for key, function in functions.items()}
    actual = chain.model.evaluate(chain.get_parameters(), [batch])
    assert {key: actual[key] for key in expected} == pytest.approx(expected, rel=1e-4)
    compute_plain_value(plain_loss, *run_plain_model(program, model, batch_examples)).backward()
    parameters = chain.train_steps([0]).get_parameters()
    for key, parameter in model.named_parameters():
        np.testing.assert_allclose(parameters[key], (parameter - parameter.grad).detach(), atol=2e-5)
