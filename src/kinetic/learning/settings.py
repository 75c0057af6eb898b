"""The `[model]`, `[training]` and `[predictor]` tables of a job file."""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct
from msgspec.structs import replace

PositiveInt = Annotated[int, Meta(gt=0)]
Fraction = Annotated[float, Meta(ge=0, lt=1)]
Rule = Literal["synthetic", "backprop", "delayed"]
# A step of SOAP takes as long as the passes of about 500 frames, and every replica waits for it.
SOAP_STEP_FRAMES_MIN = 8192


class ModelSettings(Struct, frozen=True, forbid_unknown_fields=True):
    stages: Annotated[int, Meta(gt=0, le=1024)] | None = None  # None: the factory's count, or one that fits the cores
    width: Annotated[int, Meta(gt=0, le=2048)] = 64
    factory: str | None = None  # "package:function" that returns PyTorch stages
    arguments: dict[str, Any] = {}  # keyword arguments of the factory
    device: str = "cpu"
    # PyTorch's threads in each worker. More shorten a large stage's passes without more copies of its weights. It is 1
    # because threads that wait for each other are very slow without a core each; raise it where a machine has more
    # cores than workers (journal/large-stages.md).
    threads: Annotated[int, Meta(gt=0, le=1024)] = 1
    initial_weights: str | None = None  # path of a model.safetensors file


class TrainingSettings(Struct, frozen=True, forbid_unknown_fields=True):
    total_frames: PositiveInt | None = None
    epochs: PositiveInt | None = None  # alternative to total_frames, for shards
    microbatches_per_step: PositiveInt = 8
    learning_rate: Annotated[float, Meta(gt=0, le=10)] = 2e-3
    seed: Annotated[int, Meta(ge=0, lt=2**32)] = 0
    rule: Rule = "synthetic"
    optimizer: Literal["adamw", "soap"] | None = None  # None: see `resolve_optimizer`
    betas: tuple[Fraction, Fraction] = (0.9, 0.999)  # decay rates of AdamW's first and second moments
    weight_decay: Annotated[float, Meta(ge=0, le=10)] = 0.1  # decoupled; parameters of one dimension are exempt
    warmup_steps: Annotated[int, Meta(ge=0)] = 200  # linear warm-up, ended early at a tenth of the job
    decay_fraction: Annotated[float, Meta(ge=0, le=1)] = 0.7  # final fraction of the job with a decay to zero
    # The exponent of that decay. With 2, a job of tens of thousands of steps passes each loss earlier and ends about 6%
    # lower. It is 1 because a job of 3,000 steps ended 11% higher; use 2 for long jobs with large steps
    # (journal/full-run-loss.md).
    decay_power: Annotated[float, Meta(gt=0, le=10)] = 1.0
    # Passes use the weights plus this multiple of the last step, which damps the oscillation that late gradients cause.
    # None: see `select_lookahead_steps`.
    lookahead_steps: Annotated[float, Meta(ge=0, le=100)] | None = None
    # Whether gradients and steps are whitened, which lowers the loss under every rule. None: under the synthetic rule
    # unless the optimizer is SOAP. The other rules are references that repeat plain PyTorch; turn it on for them to
    # compare rules (journal/one-learning-rule.md).
    whitening: bool | None = None
    # A limit on a step's gradient norm, relative to its moving average. It protects a job from corrupt examples. It is
    # off because it also erases a rare class; set it to about 4 if large gradients are only ever errors
    # (journal/delay-only-additions.md).
    clip_ratio: Annotated[float, Meta(gt=1)] | None = None
    # Absolute limits on the norm of the mean gradient: of each stage, and of a whole PyTorch model. Unlike `clip_ratio`
    # they bound the first steps too. They are off because a useful value depends on the model. Set the second if the
    # recipe calls `clip_grad_norm_` (journal/global-clipping.md).
    clip_norm: Annotated[float, Meta(gt=0)] | None = None
    global_clip_norm: Annotated[float, Meta(gt=0)] | None = None
    # Type of activations, gradients, replicas' weights and remote sums. The optimizer's state is always float32.
    # With "bfloat16", the built-in model sends activations as int16 and their gradients as int8.
    wire_dtype: Literal["bfloat16", "float32"] = "bfloat16"


class PredictorSettings(Struct, frozen=True, forbid_unknown_fields=True):
    hidden_width: Annotated[int, Meta(gt=0, le=8192)] | None = None  # None: from the width (docs/learning.md)
    # The head's learning rate over the stage's. None: 8, limited to a rate from 0.002 to 0.01, or more if small.
    learning_rate_ratio: Annotated[float, Meta(gt=0, le=100)] | None = None
    weight_decay: Annotated[float, Meta(ge=0, le=10)] = 0.03  # decoupled weight decay of the predictor
    # The weight of true gradients. 0 ignores them and trusts every head, as a control in comparisons.
    bias_weight: Annotated[float, Meta(ge=0, le=1)] = 1.0
    drift_monitor: bool = True  # stop the run with `DivergenceError` if the last stage's training loss diverges


def resolve_optimizer(model: ModelSettings, training: TrainingSettings, microbatch_frames: int) -> TrainingSettings:
    """Set `training.optimizer` if it is None: "soap" for large steps of the built-in model, and otherwise "adamw"."""
    is_large = microbatch_frames * training.microbatches_per_step >= SOAP_STEP_FRAMES_MIN
    return replace(training, optimizer=training.optimizer or ("soap" if is_large and not model.factory else "adamw"))
