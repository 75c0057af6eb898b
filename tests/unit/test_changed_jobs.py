"""A restore with another microbatch size keeps the data position, and one with other stages the optimizer's state."""

from collections import Counter
from functools import partial
from itertools import pairwise

import numpy as np
import pytest
import torch
from torch import nn

from kinetic.backends.models import create_model as create_any_model
from kinetic.backends.pytorch.optimizers.regrouping import regroup_state
from kinetic.backends.signature import decode_signatures
from kinetic.data import Corpus, WebDatasetShards
from kinetic.data.generator import GeneratedDataset
from kinetic.errors import DataError
from kinetic.learning.settings import ModelSettings, PredictorSettings, TrainingSettings
from kinetic.pytorch import Pipeline, split_sequential
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain, create_model
from tests.tar_support import decode_sample, write_shards
from tests.unit.test_data_factory import Clips, open_corpus, read_all  # noqa: F401

CLIP_COUNT, EPOCH_COUNT = 300, 3


@pytest.mark.parametrize("kind", ["shuffled", "bucketed", "tar"])
@pytest.mark.parametrize("sizes", [(400, 900), (900, 300, 2000), (300, 700, 400, 1000)])
@pytest.mark.parametrize("share", [0.02, 1 / 3, 0.5])
def test_each_epoch_has_each_example_once_after_changes_of_size(open_corpus, tmp_path, kind, sizes, share):  # noqa: F811
    if kind == "tar":
        write_shards(tmp_path, CLIP_COUNT)
    examples = WebDatasetShards(tmp_path / "*.tar", decode_sample) if kind == "tar" else Clips(CLIP_COUNT)
    corpus = Corpus(examples, examples, class_count=8)
    open_dataset = partial(open_corpus, corpus, epochs=EPOCH_COUNT, bucket_clips=kind != "shuffled")
    dataset, earlier_sizes, stop_id = open_dataset(microbatch_frames=sizes[0]), [], 0
    for old_size, size in pairwise(sizes):
        stop_id += max(1, int(share * (dataset.microbatch_count - stop_id)))
        earlier_sizes.append((old_size, stop_id))
        previous, dataset = dataset, open_dataset(microbatch_frames=size, earlier_sizes=list(earlier_sizes))
        batches = read_all(dataset)
        assert dataset.fingerprint == previous.fingerprint
        for expected, actual in zip(read_all(previous)[:stop_id], batches, strict=False):
            assert np.array_equal(expected.features, actual.features)
        counts = Counter(
            (dataset.get_epoch(index), int(number))
            for index, batch in enumerate(batches)
            for number in batch.features[:, 0, 0]
        )
        assert counts == Counter((epoch, number) for epoch in range(EPOCH_COUNT) for number in range(CLIP_COUNT))
        unchanged = open_dataset(microbatch_frames=size)
        assert dataset.microbatch_count + dataset.id_offset == unchanged.microbatch_count
        frame_counts = [
            np.mean([item.lengths.sum() for item in items]) for items in (batches[stop_id:], read_all(unchanged))
        ]
        share_min = 0.7 if kind == "bucketed" else 0.85  # The rest of each bucket is at least one microbatch.
        assert share_min < frame_counts[0] / frame_counts[1] < 1.15
        assert kind != "bucketed" or all(item.lengths.max() <= 1.1 * item.lengths.min() for item in batches)


def test_generator_continues_with_the_next_frame():
    expected = GeneratedDataset(10, 0, 2000).read_microbatches(range(200)).features
    dataset = GeneratedDataset(7, 0, 1000, earlier_sizes=[(10, 13), (64, 20)])
    batches = read_all(dataset)
    assert [len(batch.labels) for batch in batches] == [10] * 13 + [64] * 7 + [7] * 61
    assert np.array_equal(np.concatenate([batch.features for batch in batches]), expected[:1005])


def test_schedule_continues_at_the_trained_fraction_of_the_frames():
    dataset, training = GeneratedDataset(80, 0, 16_000, earlier_sizes=[(10, 800)]), TrainingSettings(decay_fraction=1.0)
    model = create_any_model(ModelSettings(stages=1), training, PredictorSettings(), dataset)
    stage, optimizer = model.create_stage(0), model.create_optimizer(0, None)
    stage.forward(
        stage.load_weights(optimizer.dump_weights()), range(800, 801), b"", accumulate=True, is_backlogged=False
    )
    optimizer.add_update(stage.take_update(is_remote=False))
    optimizer.apply_update(100, 800 / dataset.microbatch_count)
    assert optimizer.get_metrics()["learning_rate"] == pytest.approx(training.learning_rate / 2)


def create_muon_and_adamw(parameters, learning_rate):
    matrices, vectors = ([item for item in parameters.values() if item.ndim == rank] for rank in (2, 1))
    return [torch.optim.Muon(matrices, learning_rate), torch.optim.AdamW(vectors, learning_rate)]


def create_adamw(parameters, learning_rate):
    return torch.optim.AdamW(parameters.values(), learning_rate)


def build_pipeline(indices, **options):
    model = nn.Sequential(nn.Linear(FEATURE_COUNT, 8), nn.BatchNorm1d(8), nn.Tanh())
    model.extend([*(nn.Sequential(nn.Linear(8, 8), nn.Tanh()) for _ in range(3)), nn.Linear(8, CLASS_COUNT)])
    model[1].bias.requires_grad_(False)
    return Pipeline(split_sequential(model, indices), **options)


def regroup_chain(chain, factory, **training):
    states, signatures = chain.dump_states(), decode_signatures(create_model(factory, **training).profile.signatures)
    regroup = partial(regroup_state, states, is_normalized=chain.is_synthetic)
    return Chain(factory, states=[regroup(item, is_last=item is signatures[-1]) for item in signatures], **training)


@pytest.mark.parametrize(("saved_indices", "indices"), [([3, 4, 6], [5]), ([4], [3, 5, 6])])
@pytest.mark.parametrize(
    "options",
    [{}, {"create_optimizer": create_adamw, "average_decay": 0.9}, {"create_optimizer": create_muon_and_adamw}],
)
def test_other_stages_make_the_same_steps_under_backprop(saved_indices, indices, options):
    training = {"rule": "backprop", "whitening": True, "clip_ratio": 1e9}
    chain = Chain(partial(build_pipeline, saved_indices, **options), **training).train_steps(range(5))
    regrouped = regroup_chain(chain, partial(build_pipeline, indices, **options), **training)
    expected, actual = (item.train_steps(range(5, 9)).get_parameters() for item in (chain, regrouped))
    assert actual.keys() == expected.keys()
    for name, values in expected.items():
        np.testing.assert_allclose(actual[name], values, rtol=1e-5, atol=1e-6, err_msg=name)


@pytest.mark.parametrize("options", [{}, {"create_optimizer": create_adamw}])
def test_steps_keep_their_length_although_each_stage_has_normalized_its_gradients(options):
    def measure_steps(chain):
        before = chain.get_parameters()
        after = chain.train_steps(range(100, 130)).get_parameters()
        return np.array([np.linalg.norm(after[name] - before[name]) for name in ("0.weight", "6.weight")])

    options |= {"loss": lambda outputs, labels: 1000 * nn.functional.cross_entropy(outputs, labels)}
    chain = Chain(partial(build_pipeline, [3, 4, 6], **options), learning_rate=1e-3).train_steps(range(100))
    regrouped = regroup_chain(chain, partial(build_pipeline, [5], **options), learning_rate=1e-3)
    np.testing.assert_allclose(measure_steps(regrouped), measure_steps(chain), rtol=0.3)


def test_tensors_in_stateful_are_refused():
    def create_optimizer(parameters, learning_rate, stateful):
        stateful["copies"] = {name: parameter.detach().clone() for name, parameter in parameters.items()}
        return create_adamw(parameters, learning_rate)

    chain = Chain(partial(build_pipeline, [4], create_optimizer=create_optimizer)).train_steps(range(2))
    with pytest.raises(DataError, match="`stateful` holds tensors"):
        regroup_chain(chain, partial(build_pipeline, [3, 5], create_optimizer=create_optimizer))


def train_with_scheduler_in_hook(get_groups, saved_indices, indices):
    """Return the parameters after a restore to the stages of `indices`, and those without a restore."""

    def create_optimizer(parameters, learning_rate):
        optimizer = torch.optim.SGD(get_groups(parameters), learning_rate)
        scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: 0.9**step)
        optimizer.register_step_post_hook(lambda *_: scheduler.step())
        return optimizer

    options = {"create_optimizer": create_optimizer, "owns_learning_rate": True}
    chain = Chain(partial(build_pipeline, saved_indices, **options), rule="backprop").train_steps(range(3))
    regrouped = regroup_chain(chain, partial(build_pipeline, indices, **options), rule="backprop")
    return [item.train_steps(range(3, 6)).get_parameters() for item in (regrouped, chain)]


@pytest.mark.parametrize(("saved_indices", "indices"), [([3, 4, 6], [5]), ([4], [3, 5, 6])])
def test_scheduler_with_rates_of_other_layers_is_refused(saved_indices, indices):
    def get_layer_groups(parameters):
        return [{"params": [item], "lr": 0.1 * 0.5 ** int(name[0])} for name, item in parameters.items()]

    def get_shape_groups(parameters):
        return [
            {"params": [item for item in parameters.values() if item.ndim == ndim], "lr": 0.1 / ndim} for ndim in (1, 2)
        ]

    with pytest.raises(DataError, match=r"stateful\['scheduler 0'\] has values for the parameters or groups"):
        train_with_scheduler_in_hook(get_layer_groups, saved_indices, indices)
    torch.testing.assert_close(*train_with_scheduler_in_hook(get_shape_groups, saved_indices, indices))
