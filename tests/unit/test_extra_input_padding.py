"""Without a collate function, each extra input gets the padding that the model ignores (bugs 1060 to 1423)."""

from functools import partial

import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.nn.utils.rnn import pad_sequence

from kinetic.backends.pytorch.passes.boundary import convert_batch
from kinetic.backends.pytorch.passes.seeding import CPU
from kinetic.data import Corpus
from kinetic.pytorch import Pipeline
from tests.pytorch_support import Chain
from tests.unit.test_factory_padding import open_corpus  # noqa: F401 (a fixture)
from tests.unit.test_pytorch_recipes import reopen_model


class Encoder(nn.Module):
    def __init__(self, function):
        super().__init__()
        self.convolution, self.norm, self.function = nn.Conv1d(2, 8, 3, padding=1), nn.BatchNorm1d(8), function
        self.layer, self.table = nn.TransformerEncoderLayer(8, 2, 8, batch_first=True), nn.Embedding(4, 8)

    def forward(self, features, extra):
        return self.function(self, self.norm(self.convolution(features.mT)).mT, extra)


def attend_frames(encoder, values, mask):
    return encoder.layer(values, src_key_padding_mask=mask)


def pool_frames(encoder, values, mask):
    return attend_frames(encoder, values, mask)[:, 0]


def pass_frames(encoder, values, _):
    return values


def compute_entropy(logits, labels, ignore_index=-100):
    total = functional.cross_entropy(logits.mT, labels, reduction="sum", ignore_index=ignore_index)
    return total, (labels != ignore_index).sum()


def compute_two_losses(slices, outputs, batch, ignore_index=-100):
    total, count = compute_entropy(outputs[..., slices[0]], batch["labels"], ignore_index)
    return total + compute_entropy(outputs[..., slices[1]], batch["extra"], ignore_index)[0], count


def compute_pitch_loss(outputs, batch):
    total, count = compute_entropy(outputs[..., :4], batch["labels"])
    return total + (outputs[..., 4] - batch["extra"])[batch["extra"] != -1].square().sum(), count


def compute_selected_loss(select_frames, outputs, batch):
    return compute_entropy(outputs, batch["labels"].where(select_frames(batch["extra"]), -100))


def compute_masked_loss(ignore_index, outputs, batch):
    losses = functional.cross_entropy(outputs.mT, batch["labels"], reduction="none", ignore_index=ignore_index)
    return losses[batch["extra"] > 0].sum(), batch["extra"].sum().clamp(min=1)


def select_summed_lengths(mask):
    return torch.arange(mask.shape[1]) < mask.sum(1, keepdim=True)


def compute_binary_loss(select_frames, count_labels, outputs, batch):
    labels = batch["labels"]
    losses = functional.binary_cross_entropy_with_logits(outputs[..., 0], labels.float(), reduction="none")
    return losses[select_frames(batch)].sum(), count_labels(labels)


def smooth_frames(values):
    return functional.avg_pool1d(values.mT, 3, 1, 1).mT


def attend_neighbors(_, values, mask):
    times = torch.arange(mask.shape[1])
    return (values @ values.mT / 8).masked_fill(((times - times[:, None]).abs() > 1) | mask[:, None], -1e4).softmax(
        -1
    ) @ values


def replace_frames(encoder, values, mask):
    return smooth_frames(torch.where(mask[..., None].bool(), encoder.table.weight[0], values))


def compute_hinge_loss(outputs, batch):
    """The offset is that of a trained model, whose outputs in the padding are beyond the margin."""
    return (1 - (2 * batch["extra"].float() - 1) * (outputs[..., 0] + 4)).relu().sum(), len(outputs)


def create_spans(time):
    return torch.arange(time) % 4 == 2


def add_mean_pitch(_, values, pitch):
    return values + 4 * pitch.mean(1)[:, None, None]


def create_classes(time):
    return 1 + torch.arange(time) % 3


create_false = partial(torch.zeros, dtype=bool)
# Each program has the extra input of a length, the function of `Encoder`, the loss and the expected padding.
PROGRAMS = {
    "mask_of_attention": (create_false, attend_frames, None, True),
    "mask_of_a_pooled_model": (create_false, pool_frames, None, True),
    "mask_of_a_loss": (create_false, pass_frames, partial(compute_selected_loss, torch.logical_not), True),
    "mask_of_valid_frames": (
        partial(torch.ones, dtype=bool),
        lambda encoder, values, mask: pool_frames(encoder, values, ~mask),
        None,
        False,
    ),
    "mask_of_scored_frames": (
        lambda time: torch.arange(time) > 1,
        pass_frames,
        partial(compute_selected_loss, torch.clone),
        False,
    ),
    "labels_of_other_outputs": (
        create_classes,
        pass_frames,
        partial(compute_two_losses, (slice(4), slice(4, 8))),
        -100,
    ),
    "labels_of_the_same_outputs": (create_classes, pass_frames, partial(compute_two_losses, (slice(8),) * 2), -100),
    "labels_with_another_ignore_index": (
        create_classes,
        pass_frames,
        partial(compute_two_losses, (slice(8),) * 2, ignore_index=255),
        255,
    ),
    "targets_with_a_missing_value": (torch.ones, pass_frames, compute_pitch_loss, -1),
    "summed_mask": (torch.ones, pass_frames, partial(compute_masked_loss, -100), 0),
    "summed_mask_with_another_ignore_index": (torch.ones, pass_frames, partial(compute_masked_loss, -1), 0),
    "summed_integer_mask": (partial(torch.ones, dtype=int), pass_frames, partial(compute_masked_loss, -100), 0),
    "mask_that_gives_lengths": (torch.ones, pass_frames, partial(compute_selected_loss, select_summed_lengths), 0),
    "integer_mask_that_gives_lengths": (
        partial(torch.ones, dtype=int),
        pass_frames,
        partial(compute_selected_loss, select_summed_lengths),
        0,
    ),
    "mask_that_gives_a_length_of_one": (
        lambda time: (torch.arange(time) < 1).long(),
        pass_frames,
        partial(compute_selected_loss, select_summed_lengths),
        0,
    ),
    "integers_that_saturate": (create_classes, lambda _, values, pitch: (values + pitch[..., None]).tanh(), None, 0),
    "integers_that_close_a_gate": (create_classes, lambda _, values, x: values * x[..., None].sigmoid(), None, 0),
    "integer_mask_of_attention": (
        partial(torch.zeros, dtype=int),
        lambda encoder, values, mask: attend_frames(encoder, values, mask.bool()),
        None,
        -100,
    ),
    "indices_whose_sign_marks_padding": (
        create_classes,
        lambda encoder, values, indices: attend_frames(encoder, values + encoder.table(indices.relu()), indices < 0),
        None,
        -100,
    ),
    # bug 1420
    "mask_of_spec_augment": (create_spans, replace_frames, None, False),
    "integer_mask_of_spec_augment": (lambda time: create_spans(time).long(), replace_frames, None, 0),
    "integers_before_a_relu": (
        create_classes,
        lambda encoder, values, pitch: smooth_frames((values / 8 + pitch[..., None]).relu() + 1),
        None,
        0,
    ),
    "mask_of_local_attention": (create_false, attend_neighbors, None, True),
    "mask_of_a_maximum": (
        create_false,
        lambda _, values, mask: values + values.masked_fill(mask[..., None], -1e4).amax(1, True),
        None,
        True,
    ),
    "mask_before_a_recurrence": (
        create_false,
        lambda _, values, mask: (values.masked_fill(mask[..., None], 0) + 1).flip(1).cumsum(1).flip(1),
        None,
        True,
    ),
    "targets_of_a_hinge_loss": (create_spans, pass_frames, compute_hinge_loss, False),
    "values_that_saturate_the_loss": (torch.ones, add_mean_pitch, partial(compute_selected_loss, lambda x: x > 0), 0),
    "additive_mask": (torch.zeros, attend_frames, None, -10_000),
    "additive_mask_of_a_pooled_model": (torch.zeros, pool_frames, None, -10_000),
    "values": (torch.ones, lambda _, values, pitch: (values + pitch[..., None]).tanh(), None, 0),
    "values_that_are_zero": (torch.zeros, lambda _, values, gain: (values * (1 + gain[..., None])).relu(), None, 0),
    "values_that_saturate": (torch.zeros, lambda _, values, events: (values + events[..., None]).tanh(), None, 0),
    "indices": (create_classes, lambda encoder, values, indices: values + encoder.table(indices), None, 0),
    "indices_that_mark_padding": (
        create_classes,
        lambda encoder, values, indices: attend_frames(encoder, values, indices == 0),
        None,
        0,
    ),
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_extra_input_gets_the_padding_that_the_model_ignores(open_corpus, name):  # noqa: F811
    create_extra, function, loss, padding = PROGRAMS[name]
    generator, is_pooled = torch.Generator().manual_seed(0), function is pool_frames or name == "mask_of_valid_frames"
    examples = [
        {
            "features": torch.randn(time, 2, generator=generator),
            "labels": time % 4 if is_pooled else torch.arange(time) % 4,
            "extra": create_extra(time),
        }
        for time in range(8, 24)
    ]
    open_dataset = partial(open_corpus, Corpus(examples, examples, lengths=[1] * len(examples), class_count=8))
    dataset = open_dataset()
    model = Chain(lambda: Pipeline([Encoder(function), nn.Linear(8, 8)], loss=loss, pass_lengths=False)).model
    model._dataset = worker_dataset = open_dataset()
    reopen_model(model, model.profile, is_validated=True)
    sizes = [1] if loss else [1, 3]  # A loss of the batch refuses stacked labels of unequal length.
    for batch in (item.read_microbatches(range(size)) for item in (dataset, worker_dataset) for size in sizes):
        (features,), targets = convert_batch(batch, CPU, pass_lengths=False)
        expected = pad_sequence([create_extra(time) for time in features.any(2).sum(1).tolist()], True, padding)
        assert not features.all() and targets.extras["extra"].equal(expected)


def read_padded_targets(open_corpus, examples, create_pipeline):  # noqa: F811
    """Return the lengths and the targets of a padded microbatch, as a worker reads it."""
    open_dataset = partial(open_corpus, Corpus(examples, examples, lengths=[1] * len(examples), class_count=8))
    open_dataset()
    model = Chain(create_pipeline).model
    model._dataset = dataset = open_dataset()
    reopen_model(model, model.profile, is_validated=True)
    (features,), targets = convert_batch(dataset.read_microbatches(range(1)), CPU, pass_lengths=False)
    assert not features.all()
    return features.any(2).sum(1), targets


@pytest.mark.parametrize("ignore_index", [-1, 7, 255])
@pytest.mark.parametrize("takes_batch", [True, False])
def test_labels_get_the_ignore_index_of_the_loss(open_corpus, ignore_index, takes_batch):  # noqa: F811
    def compute_batch_loss(outputs, batch):
        return compute_entropy(outputs, batch["labels"], ignore_index)

    def compute_clip_loss(outputs, labels, lengths):
        return nn.CrossEntropyLoss(ignore_index=ignore_index)(outputs.mT, labels)

    examples = [(torch.ones(time, 2), torch.arange(time) % 4) for time in range(8, 24)]
    loss = compute_batch_loss if takes_batch else compute_clip_loss
    lengths, targets = read_padded_targets(
        open_corpus, examples, lambda: Pipeline([nn.Linear(2, 8), nn.Linear(8, 8)], loss=loss, pass_lengths=False)
    )
    is_padding = torch.arange(lengths.max()) >= lengths[:, None]
    assert (targets.labels == ignore_index).equal(is_padding)


def select_clip_frames(batch):
    return torch.arange(batch["labels"].shape[1]) < batch["lengths"][:, None]


# Each loss has the scored frames of a batch, the count of its labels, and the expected padding.
BINARY_LOSSES = {
    "positive_frames": (select_clip_frames, lambda labels: labels.sum().clamp(min=1), 0),
    "positive_clips": (select_clip_frames, lambda labels: (labels.sum(1) > 0).sum(), 0),
    "other_than_sentinel": (lambda batch: batch["labels"] != -100, lambda labels: (labels != -100).sum(), -100),
    "above_sentinel": (lambda batch: batch["labels"] > -100, lambda labels: (labels > -100).sum(), -100),
    "not_negative": (lambda batch: batch["labels"] >= 0, lambda labels: (labels >= 0).sum(), -100),
}


@pytest.mark.parametrize("name", BINARY_LOSSES)
def test_binary_labels_get_a_sentinel_only_if_the_loss_does_not_add_them(open_corpus, name):  # noqa: F811
    """Bug 1220."""
    select_frames, count_labels, padding = BINARY_LOSSES[name]
    examples = [(torch.ones(time, 2), torch.arange(time) % 2) for time in range(8, 24)]
    loss = partial(compute_binary_loss, select_frames, count_labels)
    lengths, targets = read_padded_targets(
        open_corpus, examples, lambda: Pipeline([nn.Linear(2, 8), nn.Linear(8, 8)], loss=loss, pass_lengths=False)
    )
    assert targets.labels.equal(pad_sequence([torch.arange(time) % 2 for time in lengths.tolist()], True, padding))


class DecayingSum(nn.Module):
    """A recurrence from the last frame to the first, like half of a bidirectional GRU. `extra` shifts its gate."""

    def forward(self, features, extra):
        states, gates = [torch.zeros_like(features[:, 0])], 0.6 - 0.05 * extra[..., None]
        for time in reversed(range(features.shape[1])):
            states.append(gates[:, time] * states[-1] + features[:, time] + 1)
        return torch.stack(states[:0:-1], 1)


def test_flag_of_a_recurrent_layer_is_not_taken_for_a_mask(open_corpus):  # noqa: F811
    """Bug 1221."""
    examples = [
        {"features": torch.ones(time, 2), "labels": torch.arange(time) % 4, "extra": torch.arange(time) == 1}
        for time in range(40, 72, 2)
    ]
    _, targets = read_padded_targets(
        open_corpus, examples, lambda: Pipeline([DecayingSum(), nn.Linear(2, 8)], pass_lengths=False)
    )
    assert targets.extras["extra"].sum(1).eq(1).all()


@pytest.mark.parametrize(("window", "layer_scale"), [(100, 1e-5), (8, 1)])
def test_mask_with_a_weak_or_local_effect_masks_the_padded_frames(open_corpus, window, layer_scale):  # noqa: F811
    def attend_weakly(encoder, values, mask):
        times = torch.arange(mask.shape[1])
        is_masked = ((times - times[:, None]).abs() > window) | mask[:, None]
        weights = (values @ values.mT / 8).masked_fill(is_masked, -1e4).softmax(-1) * ~is_masked
        return values + layer_scale * weights @ values

    examples = [
        {
            "features": torch.randn(time, 2, generator=torch.Generator().manual_seed(time)),
            "labels": torch.arange(time) % 4,
            "extra": create_false(time),
        }
        for time in range(8, 72, 4)
    ]
    lengths, targets = read_padded_targets(
        open_corpus, examples, lambda: Pipeline([Encoder(attend_weakly), nn.Linear(8, 8)], pass_lengths=False)
    )
    assert targets.extras["extra"].equal(torch.arange(lengths.max()) >= lengths[:, None])


def test_additive_mask_of_pairs_masks_the_padded_frames(open_corpus):  # noqa: F811
    def attend_nearby_frames(encoder, values, mask):
        return encoder.layer(values, src_mask=mask.repeat_interleave(2, 0))

    examples = [
        {
            "features": torch.randn(time, 2, generator=torch.Generator().manual_seed(time)),
            "labels": torch.arange(time) % 4,
            "extra": torch.full((time, time), -torch.inf).triu(3),
        }
        for time in range(8, 24)
    ]
    lengths, targets = read_padded_targets(
        open_corpus, examples, lambda: Pipeline([Encoder(attend_nearby_frames), nn.Linear(8, 8)], pass_lengths=False)
    )
    for length, mask in zip(lengths, targets.extras["extra"], strict=True):
        assert (mask[:, length:] == -10_000).all() and not mask[:length, :length].tril(2).any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1423: another layer reads the masked padding")
def test_mask_of_attention_before_an_unmasked_mean_masks_the_padded_frames(open_corpus):  # noqa: F811
    def attend_and_average(encoder, values, mask):
        return values + attend_frames(encoder, values, mask).mean(1, True)

    examples = [
        {
            "features": torch.randn(time, 2, generator=torch.Generator().manual_seed(time)),
            "labels": torch.arange(time) % 4,
            "extra": create_false(time),
        }
        for time in range(8, 72, 4)
    ]
    lengths, targets = read_padded_targets(
        open_corpus, examples, lambda: Pipeline([Encoder(attend_and_average), nn.Linear(8, 8)], pass_lengths=False)
    )
    assert targets.extras["extra"].equal(torch.arange(lengths.max()) >= lengths[:, None])
