"""The `[model]`, `[training]` and `[predictor]` tables of a job file."""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

PositiveInt = Annotated[int, Meta(gt=0)]
Rule = Literal["synthetic", "backprop", "delayed"]


class ModelSettings(Struct, frozen=True, forbid_unknown_fields=True):
    stages: Annotated[int, Meta(gt=0, le=1024)] | None = None  # None: the factory's count, or one that fits the cores
    width: Annotated[int, Meta(gt=0, le=2048)] = 64
    factory: str | None = None  # "package:function" that returns PyTorch stages
    arguments: dict[str, Any] = {}  # keyword arguments of the factory
    device: str = "cpu"
    initial_weights: str | None = None  # path of a model.safetensors file


class TrainingSettings(Struct, frozen=True, forbid_unknown_fields=True):
    total_frames: PositiveInt | None = None
    epochs: PositiveInt | None = None  # alternative to total_frames, for shards
    microbatches_per_step: PositiveInt = 8
    learning_rate: Annotated[float, Meta(gt=0, le=10)] = 2e-3
    seed: Annotated[int, Meta(ge=0, lt=2**32)] = 0
    rule: Rule = "synthetic"


class PredictorSettings(Struct, frozen=True, forbid_unknown_fields=True):
    kind: Literal["head", "regression"] = "head"
