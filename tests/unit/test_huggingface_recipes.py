"""The usual recipes for models of Transformers: their processors' batches, own losses, subclasses and exports."""

import sys
import types
from functools import partial

import peft
import pytest
import safetensors.torch
import torch
import transformers
from safetensors.numpy import save_file
from torch.nn import functional

from kinetic.backends.pytorch.huggingface.export import list_model_files
from kinetic.data import Corpus
from kinetic.data.datasets import open_dataset
from kinetic.data.settings import DataSettings
from kinetic.errors import ConfigError, DataError
from kinetic.pytorch import Pipeline
from kinetic.storage.checkpoint_format import encode_pretrained_files
from tests import pytorch_support
from tests.huggingface_support import MODELS, collate_examples, create_default_model, create_model, list_examples
from tests.pytorch_support import Chain, convert_to_tensors
from tests.unit.test_pytorch_losses import create_sgd


@pytest.fixture
def create_chain(monkeypatch, tmp_path):
    """The held-out set is one batch of the first three examples, and a step is one microbatch of three."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))

    def create_chain(build_model, examples, collate=None, *, rule="backprop", class_count=32, **options):
        corpus = Corpus(examples, examples[:3], collate=collate, lengths=[1] * len(examples), class_count=class_count)
        monkeypatch.setitem(sys.modules, "model_data", types.SimpleNamespace(build_corpus=lambda: corpus))
        settings = DataSettings(
            factory="model_data:build_corpus", microbatch_frames=3, bucket_clips=False, has_blank=False
        )
        dataset = open_dataset(settings, seed=0, total_frames=None, epochs=20)
        monkeypatch.setattr(pytorch_support, "SampleDataset", lambda *_: dataset)
        options = {"create_optimizer": create_sgd if rule == "backprop" else None} | options
        return Chain(
            lambda: Pipeline(build_model(), **options),
            model={"stages": 2},
            rule=rule,
            microbatches_per_step=1,
            clip_ratio=0,
        )

    return create_chain


def load_weights(chain, model):
    model.load_state_dict(convert_to_tensors(chain.get_parameters()))
    return model


def compute_model_loss(model, batch):
    return model(**batch).loss


def require_plain_loss(chain, model, batch, compute_loss=compute_model_loss):
    with torch.no_grad():
        expected = compute_loss(load_weights(chain, model).eval(), batch).item()
    if compute_loss is compute_model_loss and type(model).__name__.endswith("ForCTC"):
        expected /= len(batch["labels"]) if model.config.ctc_loss_reduction == "sum" else 1  # It is reported per clip.
    assert chain.evaluate_model()["loss"] == pytest.approx(expected, rel=1e-4)


def require_plain_results(chain, model, examples, collate, compute_loss=compute_model_loss):
    """Compare the held-out loss, and the parameters and buffers after a step."""
    require_plain_loss(chain, model, collate(examples[:3]), compute_loss)
    compute_loss(model.train(), collate([examples[index] for index in chain.dataset._select_examples(0)])).backward()
    torch.optim.SGD(model.parameters(), 1.0).step()
    actual = convert_to_tensors(chain.train_steps(range(1)).get_parameters())
    torch.testing.assert_close(actual, dict(model.state_dict()), rtol=2e-3, atol=5e-4)


def collate_without_mask(examples):
    """The processor of wav2vec2-base and HuBERT-base returns no `attention_mask`."""
    extractor = transformers.Wav2Vec2FeatureExtractor()
    clips = [item["input_values"].numpy() for item in examples]
    batch = extractor(clips, sampling_rate=16000, padding=True, return_tensors="pt")
    assert "attention_mask" not in batch
    return batch | {"labels": collate_examples(examples)["labels"]}


def select_collate(name):
    return collate_without_mask if "input_values" in list_examples(name, 1)[0] else collate_examples


@pytest.mark.parametrize("name", ["wav2vec2", "hubert_batch_norm", "wavlm", "conformer"])
def test_ctc_without_attention_mask(create_chain, name):
    build_model, examples = partial(create_model, name), list_examples(name)
    chain = create_chain(build_model, examples, collate_without_mask)
    require_plain_results(chain, build_model(), examples, collate_without_mask)


@pytest.mark.parametrize("rule", ["backprop", "synthetic"])
@pytest.mark.parametrize("name", ["whisper", "wav2vec2", "hubert", "wavlm", "gpt2", "llama", "qwen2"])
def test_default_configuration_trains(create_chain, name, rule):
    build_model, examples, collate = partial(create_default_model, name), list_examples(name), select_collate(name)
    chain = create_chain(build_model, examples, collate, rule=rule, create_optimizer=None)
    start_loss = chain.evaluate_model()["loss"]
    assert chain.train_steps(range(8)).evaluate_model()["loss"] < start_loss
    require_plain_loss(chain, build_model(), collate(examples[:3]))


def test_wavlm_keeps_its_first_block_and_its_position_bias(create_chain):
    build_model, examples = partial(create_model, "wavlm", layerdrop=1.0), list_examples("wavlm")
    chain = create_chain(build_model, examples, collate_examples)
    require_plain_results(chain, build_model(), examples, collate_examples)


@pytest.mark.parametrize("name", ["whisper", "llama", "wav2vec2", "classifier"])
def test_padding_of_the_default_collator_never_counts(create_chain, name):
    build_model, examples = partial(create_model, name), list_examples(name)
    require_plain_results(create_chain(build_model, examples), build_model(), examples, collate_examples)


def test_causal_classifier_gets_its_own_padding_token(create_chain):
    def collate(items):
        batch = collate_examples(items)
        return batch | {"input_ids": batch["input_ids"].where(batch["attention_mask"] > 0, 31)}

    build_model = partial(create_model, "topics", pad_token_id=31, initializer_range=0.3)
    examples = [item | {"labels": item["labels"][-1] % 4} for item in list_examples("llama")]
    require_plain_results(create_chain(build_model, examples), build_model(), examples, collate)


def test_only_a_model_of_transformers_accepts_padding_on_the_left(create_chain):
    def collate(items):
        batch = collate_examples([{key: values.flip(0) for key, values in item.items()} for item in items])
        return {key: values.flip(1) for key, values in batch.items()}

    build_model, examples = partial(create_model, "llama"), list_examples("llama")
    require_plain_results(create_chain(build_model, examples, collate), build_model(), examples, collate)
    for loss in (sum_token_losses, "cross_entropy"):
        with pytest.raises(DataError, match="pad on the right"):
            create_chain(lambda: [torch.nn.Embedding(32, 8), torch.nn.Linear(8, 32)], examples, collate, loss=loss)


def test_model_that_needs_an_earlier_stage_s_buffer_gets_one_message(create_chain):
    build_model = partial(create_model, "conformer", position_embeddings_type="rotary")
    with pytest.raises(ConfigError, match="Write its stages as modules") as error:
        create_chain(build_model, list_examples("conformer"), collate_examples)
    assert "Traceback" not in str(error.value)


def sum_token_losses(outputs, batch):
    labels = batch["labels"].flatten()
    return functional.cross_entropy(outputs.flatten(0, 1), labels, reduction="sum"), labels.ne(-100).sum()


def average_token_losses(outputs, batch):
    return functional.cross_entropy(outputs.flatten(0, 1), batch["labels"].flatten()), 1


def ignore_token_0(outputs, batch):
    return functional.cross_entropy(outputs.flatten(0, 1), batch["labels"].flatten(), ignore_index=0), 1


def mask_token_0(outputs, batch):
    losses = functional.cross_entropy(outputs.transpose(1, 2), batch["labels"], reduction="none")
    return losses[batch["labels"] != 0].mean(), 1


def average_clip_losses(outputs, labels, lengths):
    return average_token_losses(outputs, {"labels": labels})[0]


@pytest.mark.parametrize("has_equal_probes", [False, True])
@pytest.mark.parametrize(
    "loss", [sum_token_losses, average_token_losses, ignore_token_0, mask_token_0, average_clip_losses]
)
def test_own_stages_get_the_padding_that_their_loss_ignores(create_chain, loss, has_equal_probes):
    def build_model():
        return torch.nn.Sequential(torch.nn.Embedding(32, 8), torch.nn.Linear(8, 32))

    def compute_loss(model, batch):
        return average_token_losses(model(batch["input_ids"]), batch)[0]

    examples = [item | {"labels": item["labels"].flip(0) + 9} for item in list_examples("llama", 64)]
    examples = examples[:1] * 4 + examples[4:] if has_equal_probes else examples[:24]  # Every fourth is probed.
    chain = create_chain(build_model, examples, loss=loss, pass_lengths=False)
    require_plain_results(chain, build_model(), examples, collate_examples, compute_loss)


def smooth_labels(outputs, labels):
    return functional.cross_entropy(outputs, labels, label_smoothing=0.1)


@pytest.mark.parametrize("collate", [None, collate_examples])
@pytest.mark.parametrize(
    ("name", "loss"),
    [("whisper", smooth_labels), ("whisper", "cross_entropy"), ("classifier", smooth_labels), ("llama", smooth_labels)],
)
def test_own_loss_of_rows(create_chain, name, loss, collate):
    def compute_loss(model, batch):
        function = loss if callable(loss) else functional.cross_entropy
        return function(model(**batch).logits.flatten(0, -2), batch["labels"].flatten())

    build_model, examples = partial(create_model, name), list_examples(name)
    examples = [item | {"labels": item["labels"] + 1} for item in examples] if name == "llama" else examples
    options = {"loss": loss, "class_count": 4 if name == "classifier" else 32}
    chain = create_chain(build_model, examples, collate, **options)
    require_plain_results(chain, build_model(), examples, collate_examples, compute_loss)
    create_chain(build_model, examples, collate, rule="synthetic", **options).train_steps(range(2))


@pytest.mark.parametrize("collate", [collate_without_mask, collate_examples])
def test_built_in_ctc_loss_gets_the_lengths_of_the_logits(create_chain, collate):
    def compute_loss(model, batch):
        return model(**batch).loss / batch["labels"].ge(0).sum()

    build_model, examples = partial(create_model, "wav2vec2", ctc_loss_reduction="sum"), list_examples("wav2vec2")
    chain = create_chain(build_model, examples, collate, loss="ctc")
    require_plain_results(chain, build_model(), examples, collate, compute_loss)
    create_chain(build_model, examples, collate, loss="ctc", rule="synthetic").train_steps(range(2))


def test_loss_of_rows_on_unshifted_tokens_is_refused(create_chain):
    with pytest.raises(ConfigError, match="compute_causal_lm_loss"):
        create_chain(partial(create_model, "llama"), list_examples("llama"), collate_examples, loss="cross_entropy")


class WrappedClassifier(transformers.Wav2Vec2ForSequenceClassification):
    def forward(self, input_values, **kwargs):
        offset = kwargs.pop("offset", torch.zeros(1))
        return super().forward(input_values + offset[:, None], **kwargs)


def test_forward_gets_every_input_also_if_the_first_microbatch_lacks_it(create_chain):
    def build_model():
        return WrappedClassifier(create_model("classifier").config)

    def collate_with_offset(items):
        return collate_examples(items) | {"offset": torch.arange(len(items)) + 1.0}

    def collate(items):
        if len(items) == 3 and all(any(item is other for other in examples[:3]) for item in items):
            return collate_with_offset(items)
        return {key: value for key, value in collate_examples(items).items() if key != "attention_mask"}

    examples = list_examples("classifier")
    chain = create_chain(build_model, examples, collate_with_offset)
    require_plain_results(chain, build_model(), examples, collate_with_offset)
    chain = create_chain(build_model, examples, collate)
    assert not chain.dataset.read_microbatches(range(1)).extras
    require_plain_loss(chain, build_model(), collate_with_offset(examples[:3]))


class Wrapper(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(4, 4)

    def scale_outputs(self, values, scale=None):
        return self.layer(values) * (1 if scale is None else scale)

    def forward(self, *args, **kwargs):
        return self.scale_outputs(*args, **kwargs)


def list_scaled_examples():
    return [
        {"features": torch.full((4,), index / 9), "labels": index % 4, "scale": [index + 2.0], "speaker": index}
        for index in range(12)
    ]


def test_own_stage_with_keywords_gets_the_inputs_that_it_accepts(create_chain):
    def compute_loss(model, batch):
        outputs = model[1](model[0](batch["features"], batch["scale"]), batch["scale"])
        return functional.cross_entropy(outputs, batch["labels"])

    def collate(items):
        return torch.utils.data.default_collate([item | {"scale": torch.tensor(item["scale"])} for item in items])

    examples = list_scaled_examples()
    chain = create_chain(lambda: [Wrapper(), Wrapper()], examples, class_count=4)
    require_plain_results(chain, torch.nn.Sequential(Wrapper(), Wrapper()), examples, collate, compute_loss)


def test_input_that_only_some_examples_have_is_not_dropped(create_chain):
    examples = list_examples("llama")
    examples[::2] = [item | {"position_ids": 2 * torch.arange(len(item["labels"]))} for item in examples[::2]]
    with pytest.raises((DataError, ConfigError), match="only some examples of a batch have the input 'position_ids'"):
        create_chain(partial(create_model, "llama"), examples).train_steps(range(4))


@pytest.mark.parametrize("name", ["speakers", "frames", "topics"])
def test_heads_fit_other_labels_than_classes(create_chain, name):
    def create_labels(index):
        if name == "frames":
            return functional.one_hot(torch.arange(13).add(index) % 2)
        return torch.tensor(index) if name == "speakers" else torch.eye(4)[index % 4].add(torch.eye(4)[0]).clamp(max=1)

    clips = torch.randn(24, 300, generator=torch.Generator().manual_seed(0))
    key, clips = ("input_ids", clips[:, :5].abs().mul(5).long() + 1) if name == "topics" else ("input_values", clips)
    examples = [{key: clip, "labels": create_labels(index)} for index, clip in enumerate(clips)]
    build_model, collate = partial(create_model, name, initializer_range=0.3), torch.utils.data.default_collate
    chain = create_chain(build_model, examples, collate, rule="synthetic").train_steps(range(8))
    require_plain_loss(chain, build_model(), collate(examples[:3]))
    assert chain.measure_head_loss() > 0


def require_same_export(chain, model, batch, directory):
    parameters = chain.train_steps(range(2)).get_parameters()
    directory.mkdir()
    save_file(parameters, directory / "model.safetensors")
    for name, parts in encode_pretrained_files(chain.model.profile, parameters):
        (directory / name).write_bytes(b"".join(parts))
    loaded, report = type(model).from_pretrained(directory, output_loading_info=True)
    assert not report["missing_keys"]
    torch.testing.assert_close(loaded(**batch).logits, load_weights(chain, model).eval()(**batch).logits)
    if hasattr(model, "peft_config"):
        base = type(model)(model.config)
        base.load_state_dict(safetensors.torch.load_file(directory / "base_model.safetensors"))
        torch.testing.assert_close(
            peft.PeftModel.from_pretrained(base, directory)(**batch).logits, model(**batch).logits
        )


@pytest.mark.parametrize("name", [*MODELS, "mixture"])
def test_export_of_a_bfloat16_model_has_the_trained_outputs(create_chain, tmp_path, name):
    def build_model():
        return model_type.from_pretrained(tmp_path / "base").float()

    create_model(name).bfloat16().save_pretrained(tmp_path / "base")
    model_type, examples = type(create_model(name)), list_examples(name)
    chain = create_chain(build_model, examples, collate_examples, create_optimizer=None)
    require_same_export(chain, build_model(), collate_examples(examples[:3]), tmp_path / "export")


@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("llama", {}),
        ("llama", {"init_lora_weights": "pissa"}),
        ("qwen2", {"use_dora": True, "modules_to_save": ["lm_head"]}),
        ("llama", {"task_type": "CAUSAL_LM"}),  # through `get_peft_model`
        ("llama", {"trainable_token_indices": [3, 4]}),
        ("whisper", {}),
        ("hubert", {"bias": "all"}),
        ("gpt2", {"target_modules": ["c_attn", "wte"]}),
    ],
)
def test_export_of_an_adapter_has_the_trained_outputs(create_chain, tmp_path, name, options):
    def build_model():
        model = create_model(name)
        config = peft.LoraConfig(**{"r": 2, "target_modules": ["q_proj", "v_proj"]} | options)
        (partial(peft.get_peft_model, model) if config.task_type else model.add_adapter)(config)
        next(item for item in model.modules() if "Norm" in type(item).__name__).requires_grad_()
        return model

    examples = list_examples(name)
    chain = create_chain(build_model, examples, collate_examples, create_optimizer=None)
    require_same_export(chain, build_model(), collate_examples(examples[:3]), tmp_path / "export")


def test_export_that_would_lack_base_weights_has_no_configuration():
    model = create_model("llama")
    model.add_adapter(peft.LoraConfig(r=2, target_modules=["q_proj"]), adapter_name="mlp")
    assert list_model_files(model) == ({}, {})


class MarginClassifier(transformers.Wav2Vec2ForSequenceClassification):
    def forward(self, input_values, attention_mask=None, labels=None):
        result = super().forward(input_values, attention_mask)
        if labels is not None:
            result.logits = result.logits - 3 * functional.one_hot(labels, result.logits.shape[-1])
        return result


def test_subclass_gets_the_labels_under_a_loss_of_rows(create_chain):
    def build_model():
        return MarginClassifier(create_model("classifier").config)

    def compute_loss(model, batch):
        return functional.cross_entropy(model(**batch).logits, batch["labels"])

    examples = list_examples("classifier")
    chain = create_chain(build_model, examples, collate_examples, loss=functional.cross_entropy, class_count=4)
    require_plain_loss(chain, build_model(), collate_examples(examples[:3]), compute_loss)


def test_examples_of_one_shape_stay_rows_under_a_loss_of_rows(create_chain):
    """The heads of release 0.4.0 have the shapes that follow from that."""
    examples = [{"input_values": torch.randn(400), "labels": index % 4} for index in range(12)]
    chain = create_chain(partial(create_model, "classifier"), examples, loss=functional.cross_entropy, class_count=4)
    assert not chain.model.profile.chain["has_clips"]
