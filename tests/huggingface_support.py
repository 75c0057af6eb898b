"""Tiny models of Transformers with random weights and without dropout, and examples for them."""

import torch
import transformers
from torch.nn.utils.rnn import pad_sequence

_TEXT = {"hidden_size": 16, "intermediate_size": 32, "num_hidden_layers": 4, "num_attention_heads": 2}
_DECODER = _TEXT | {"num_key_value_heads": 2, "tie_word_embeddings": False}
_DROPOUTS = ("hidden", "activation", "attention", "feat_proj", "final")
_WAVEFORM = _TEXT | {f"{name}_dropout": 0.0 for name in _DROPOUTS} | {"layerdrop": 0.0, "mask_time_prob": 0.0}
_WAVEFORM |= {"conv_dim": [8, 8], "conv_stride": [5, 4], "conv_kernel": [10, 8], "ctc_loss_reduction": "mean"}
_WAVEFORM |= {"num_conv_pos_embeddings": 4, "num_conv_pos_embedding_groups": 2}
_WHISPER = {
    f"{part}_{name}": value
    for part in ("encoder", "decoder")
    for name, value in [("attention_heads", 2), ("ffn_dim", 32)]
}
_WHISPER |= {"d_model": 16, "encoder_layers": 4, "decoder_layers": 1, "num_mel_bins": 8, "max_source_positions": 10}
_WHISPER |= {"decoder_start_token_id": 1, "begin_suppress_tokens": None}
_GPT2 = {"n_embd": 16, "n_layer": 4, "n_head": 2, "resid_pdrop": 0.0, "embd_pdrop": 0.0, "attn_pdrop": 0.0}
_SPEAKERS = {
    "xvector_output_dim": 4,
    "num_labels": 32,
    "tdnn_dim": [8, 8],
    "tdnn_kernel": [3, 1],
    "tdnn_dilation": [1, 1],
}
_WINDOWS = {"use_sliding_window": True, "sliding_window": 2, "max_window_layers": 2}

_ARCHITECTURES = {
    "whisper": ("WhisperForConditionalGeneration", _WHISPER),
    "wav2vec2": ("Wav2Vec2ForCTC", _WAVEFORM),
    "hubert": ("HubertForCTC", _WAVEFORM | {"do_stable_layer_norm": True, "feat_extract_norm": "layer"}),
    "wavlm": ("WavLMForCTC", _WAVEFORM),  # its blocks pass on a position bias
    "classifier": ("Wav2Vec2ForSequenceClassification", _WAVEFORM | {"num_labels": 4, "classifier_proj_size": 8}),
    "hubert_batch_norm": ("HubertForCTC", _WAVEFORM | {"conv_pos_batch_norm": True}),
    "conformer": ("Wav2Vec2ConformerForCTC", _WAVEFORM | {"conformer_conv_dropout": 0.0}),
    "gpt2": ("GPT2LMHeadModel", _GPT2 | {"tie_word_embeddings": False}),
    "llama": ("LlamaForCausalLM", _DECODER),
    "qwen2": ("Qwen2ForCausalLM", _DECODER | _WINDOWS),  # its masks depend on the block's index
    "speakers": ("WavLMForXVector", _WAVEFORM | _SPEAKERS),
    "frames": ("WavLMForAudioFrameClassification", _WAVEFORM),
    "topics": ("LlamaForSequenceClassification", _DECODER | {"num_labels": 4}),
    "mixture": ("MixtralForCausalLM", _DECODER | {"num_local_experts": 2}),
}
MODELS = [name for name in _ARCHITECTURES if name not in ("mixture", "speakers", "frames", "topics")]


def create_model(name, **options):
    class_name, settings = _ARCHITECTURES[name]
    model_type = getattr(transformers, class_name)
    token_ids = {"vocab_size": 32, "pad_token_id": 0, "bos_token_id": 1, "eos_token_id": 2}
    return model_type(model_type.config_class(**token_ids | settings | options))


def create_default_model(name, **options):
    """Keep the default dropout, LayerDrop and masking of the model's configuration."""
    model_type, settings = type(create_model(name)), _ARCHITECTURES[name][1]
    names = [key for key in settings if "drop" in key or key in ("mask_time_prob", "ctc_loss_reduction")]
    defaults = {key: getattr(model_type.config_class(), key) for key in names}
    return create_model(name, **defaults | options)


def list_examples(name, count=24):
    generator, examples = torch.Generator().manual_seed(0), []
    for index in range(count):
        tokens = (torch.arange(3 + index % 4) + index) % 8 + 3
        if name == "whisper":
            examples.append({"input_features": torch.randn(8, 20, generator=generator), "labels": tokens})
        elif _ARCHITECTURES[name][0].endswith(("CTC", "Classification")):
            values = torch.randn(300 + 40 * (index % 5), generator=generator)
            examples.append({"input_values": values, "labels": tokens[0] % 4 if name == "classifier" else tokens})
        else:
            examples.append({"input_ids": tokens, "labels": tokens})
    return examples


def collate_examples(examples):
    key, labels = next(iter(examples[0])), [example["labels"] for example in examples]
    batch = {
        key: pad_sequence([example[key] for example in examples], batch_first=True),
        "labels": pad_sequence(labels, batch_first=True, padding_value=-100) if labels[0].ndim else torch.stack(labels),
    }
    if key != "input_features":
        masks = [torch.ones(len(example[key]), dtype=torch.int64) for example in examples]
        batch["attention_mask"] = pad_sequence(masks, batch_first=True)
    return batch
