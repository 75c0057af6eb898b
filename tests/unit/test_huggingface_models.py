"""A model of Transformers trains without a port, with the steps of plain PyTorch."""

import sys
import types
from functools import partial

import pytest
import torch
import transformers

from kinetic.data import Corpus
from kinetic.data.datasets import open_dataset
from kinetic.data.settings import DataSettings
from kinetic.errors import ConfigError
from kinetic.pytorch import Pipeline, compute_causal_lm_loss, untie_embeddings
from tests import pytorch_support
from tests.huggingface_support import MODELS, collate_examples, create_model, list_examples
from tests.pytorch_support import Chain, convert_to_tensors
from tests.unit.test_pytorch_losses import create_sgd

STAGE_COUNT, STEP_MICROBATCHES = 3, 2


@pytest.fixture
def create_chain(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))

    def create_chain(name, build_model=None, stage_count=STAGE_COUNT, rule="backprop", **options):
        examples = list_examples(name)
        corpus = Corpus(examples, examples[:6], collate=collate_examples, lengths=[1] * len(examples), class_count=32)
        monkeypatch.setitem(sys.modules, "model_data", types.SimpleNamespace(build_corpus=lambda: corpus))
        settings = DataSettings(factory="model_data:build_corpus", microbatch_frames=3, bucket_clips=False)
        dataset = open_dataset(settings, seed=0, total_frames=None, epochs=20)
        monkeypatch.setattr(pytorch_support, "SampleDataset", lambda *_: dataset)
        build_model = build_model or partial(create_model, name)
        return Chain(
            lambda: Pipeline(build_model(), **{"create_optimizer": create_sgd} | options),
            model={"stages": stage_count},
            rule=rule,
            microbatches_per_step=STEP_MICROBATCHES,
            clip_ratio=0,
        )

    return create_chain


def compute_plain_loss(model, batch):
    inputs = {model.main_input_name: batch.features, "labels": batch.labels, **batch.extras}
    return model(**convert_to_tensors(inputs)).loss


def require_plain_step(chain, model):
    """Compare a step of two microbatches with one of their joined examples."""
    model.load_state_dict(initial := convert_to_tensors(chain.get_parameters()))
    for index in range(STEP_MICROBATCHES):
        chain.run_backward(*chain.run_forward(index))
    chain.apply_update(0)
    batches = [chain.dataset.read_microbatches(range(index, index + 1)) for index in range(STEP_MICROBATCHES)]
    is_ctc, first = "ForCTC" in type(model).__name__, int(model.can_generate() and not model.config.is_encoder_decoder)
    counts = [len(item.labels) if is_ctc else (item.labels[..., first:] != -100).sum() for item in batches]
    losses = [count * compute_plain_loss(model.train(), item) for count, item in zip(counts, batches, strict=True)]
    (sum(losses) / sum(counts)).backward()
    actual = convert_to_tensors(chain.get_parameters())
    assert actual.keys() == initial.keys()
    for name, parameter in model.named_parameters():
        expected = torch.zeros_like(parameter) if parameter.grad is None else parameter.grad
        torch.testing.assert_close(initial[name] - actual[name], expected, rtol=2e-3, atol=2e-4, msg=name)


@pytest.mark.parametrize("name", MODELS)
def test_step_is_that_of_plain_pytorch(create_chain, name):
    chain = create_chain(name)
    require_plain_step(chain, create_model(name))
    sizes = [
        sum(values.size for values in pytorch_support.select_parameters(item).values()) for item in chain.dump_states()
    ]
    assert len(sizes) == STAGE_COUNT and min(sizes) > 0


@pytest.mark.parametrize("name", ["whisper", "wav2vec2", "llama", "classifier"])
def test_default_rule_lowers_the_model_s_own_loss(create_chain, name):
    chain = create_chain(name, rule="synthetic", create_optimizer=None)
    start_loss = chain.evaluate_model()["loss"]
    assert chain.train_steps(range(12)).evaluate_model()["loss"] < start_loss
    assert 0 < chain.leaders[0].get_metrics()["loss"] < 2 * start_loss  # that of its head


def test_embeddings_train_tied_untied_or_frozen(create_chain):
    def create_frozen_model():
        model = create_tied_model()
        model.lm_head.requires_grad_(False)
        return model

    create_tied_model = partial(create_model, "gpt2", tie_word_embeddings=True)
    require_plain_step(create_chain("gpt2", create_tied_model, stage_count=1), create_tied_model())
    for build_model in (create_tied_model, create_frozen_model, lambda: untie_embeddings(create_tied_model())):
        require_plain_step(create_chain("gpt2", build_model), build_model())


@pytest.mark.parametrize(("name", "option"), [("wav2vec2", "layerdrop"), ("whisper", "encoder_layerdrop")])
def test_dropped_blocks_do_not_drop_a_boundary(create_chain, name, option):
    build_model = partial(create_model, name, **{option: 1.0})
    require_plain_step(create_chain(name, build_model), build_model())


def test_masking_and_dropout_train_the_embedding_of_masked_frames(create_chain):
    options = {"mask_time_prob": 0.5, "mask_time_length": 2, "layerdrop": 0.3, "hidden_dropout": 0.1}
    chain = create_chain("wav2vec2", partial(create_model, "wav2vec2", **options))
    initial = chain.get_parameters()["wav2vec2.masked_spec_embed"]
    assert (chain.train_steps(range(2)).get_parameters()["wav2vec2.masked_spec_embed"] != initial).any()


def test_own_loss_gets_the_logits(create_chain):
    require_plain_step(create_chain("llama", loss=compute_causal_lm_loss), create_model("llama"))


def test_metric_generates_with_the_trained_weights(create_chain):
    def sum_scores(model, batch):
        assert not model.training and not torch.is_grad_enabled()
        result = transformers.GenerationMixin.generate(
            model, batch["input_features"], max_new_tokens=3, return_dict_in_generate=True, output_logits=True
        )
        return result.logits[-1].square().sum(), len(batch["labels"])

    chain, model = create_chain("whisper", metrics={"score": sum_scores}).train_steps(range(2)), create_model("whisper")
    model.load_state_dict(convert_to_tensors(chain.get_parameters()))
    with torch.no_grad():
        total, count = sum_scores(model.eval(), collate_examples(list_examples("whisper")[:6]))
    assert chain.evaluate_model()["score"] == pytest.approx(total.item() / count, rel=1e-4)


def test_model_that_cannot_be_split_is_refused(create_chain):
    with pytest.raises(ConfigError, match=r"model.stages is 5, but model.layers has only 4 blocks"):
        create_chain("llama", stage_count=5)
    with pytest.raises(ConfigError, match="Write its stages as modules"):
        create_chain("classifier", partial(create_model, "classifier", use_weighted_layer_sum=True))
    with pytest.raises(ConfigError, match="Write its stages as modules"):
        create_chain("llama", partial(create_model, "mixture", output_router_logits=True))
