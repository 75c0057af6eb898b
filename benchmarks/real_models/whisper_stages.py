"""The pretrained encoder of Whisper with a new CTC layer, on the waveform shards of examples/wav2vec2."""

import torch
from torch import Tensor, nn
from transformers import WhisperFeatureExtractor, WhisperModel


class FrontEnd(nn.Module):
    """Whisper's log-mel features, convolutions and positions. It gives one frame for each 320 samples."""

    def __init__(self, encoder: nn.Module, model_name: str) -> None:
        super().__init__()
        self.extractor = WhisperFeatureExtractor.from_pretrained(model_name)
        self.convolutions = nn.Sequential(encoder.conv1, nn.GELU(), encoder.conv2, nn.GELU())
        self.positions = encoder.embed_positions.requires_grad_(False)

    def forward(self, frames: Tensor, lengths: Tensor) -> tuple[Tensor, Tensor]:
        samples = frames.flatten(1).numpy()
        features = self.extractor(samples, sampling_rate=16_000, padding="longest", return_tensors="np").input_features
        values = self.convolutions(torch.from_numpy(features)).transpose(1, 2)
        return values + self.positions.weight[: values.shape[1]], lengths


class Layer(nn.Module):
    def __init__(self, layer: nn.Module) -> None:
        super().__init__()
        self.layer, self.output = layer, nn.Sequential()

    def forward(self, values: Tensor, lengths: Tensor) -> tuple[Tensor, Tensor]:
        is_valid = torch.arange(values.shape[1]) < lengths[:, None]
        with torch.autocast(values.device.type, torch.bfloat16):
            values = self.layer(values, attention_mask=is_valid[:, None, None])
        return self.output(values), lengths


class AdaptedLinear(nn.Module):
    def __init__(self, frozen: nn.Linear, rank: int) -> None:
        super().__init__()
        self.frozen, self.down = frozen, nn.Linear(frozen.in_features, rank, bias=False)
        self.up = nn.Parameter(torch.zeros(rank, frozen.out_features))

    def forward(self, values: Tensor) -> Tensor:
        return self.frozen(values) + self.down(values) @ self.up


class MeanPooling(nn.Module):
    """Splits each clip's mean into two frames, for a letter and the word delimiter. CTC is then a cross-entropy."""

    def forward(self, values: Tensor, lengths: Tensor) -> tuple[Tensor, Tensor]:
        weights = (torch.arange(values.shape[1]) < lengths[:, None]) / lengths[:, None]
        return (weights[:, None] @ values).view(len(values), 2, -1), torch.full_like(lengths, 2)


class Chain(nn.ModuleList):
    def forward(self, values: Tensor, lengths: Tensor) -> tuple[Tensor, Tensor]:
        for module in self:
            values, lengths = module(values, lengths)
        return values, lengths


def build_stages(
    class_count: int, model_name: str = "openai/whisper-tiny", is_pooled: bool = False, adapter_rank: int = 0
) -> list[nn.Module]:
    """Return one stage for each layer. The first also has the front end. A positive `adapter_rank` selects LoRA."""
    encoder = WhisperModel.from_pretrained(model_name, attn_implementation="sdpa", use_kernels=False).encoder.train()
    if adapter_rank:
        for layer in encoder.requires_grad_(False).layers:
            layer.self_attn.q_proj = AdaptedLinear(layer.self_attn.q_proj, adapter_rank)
            layer.self_attn.v_proj = AdaptedLinear(layer.self_attn.v_proj, adapter_rank)
    layers = [Layer(layer) for layer in encoder.layers]
    layers[-1].output.extend([encoder.layer_norm, nn.Linear(encoder.config.d_model, (1 + is_pooled) * class_count)])
    last_stage = Chain([layers[-1], MeanPooling()]) if is_pooled else layers[-1]
    return [Chain([FrontEnd(encoder, model_name), layers[0]]), *layers[1:-1], last_stage]
