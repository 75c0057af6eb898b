"""The `[model]`, `[training]` and `[predictor]` tables of a job file."""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

PositiveInt = Annotated[int, Meta(gt=0)]
Fraction = Annotated[float, Meta(ge=0, lt=1)]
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
    betas: tuple[Fraction, Fraction] = (0.9, 0.999)  # decay rates of AdamW's first and second moments
    weight_decay: Annotated[float, Meta(ge=0, le=10)] = 0.1  # decoupled; parameters of one dimension are exempt
    warmup_steps: Annotated[int, Meta(ge=0)] = 200  # linear warm-up, ended early at a tenth of the job
    decay_fraction: Annotated[float, Meta(ge=0, le=1)] = 0.7  # final fraction of the job with linear decay to zero
    # Replicas compute with the weights plus this multiple of the last step, which damps the oscillation that gradients
    # of older weights cause. None: 2 under the synthetic rule with several replicas, else 0 (journal/weight-age.md).
    lookahead_steps: Annotated[float, Meta(ge=0, le=100)] | None = None
    clip_ratio: Annotated[float, Meta(gt=1)] = 4.0  # limit on a step's gradient norm, relative to its moving average
    # Type of activations, gradients, replicas' weights and remote terms. The leader's state is always float32.
    wire_dtype: Literal["bfloat16", "float32"] = "bfloat16"
    # Keep the hidden activations for the late backward pass instead of recomputing them (dense chain only). It saves
    # 3 to 5% of the numerics. It is off because it takes 4 * width more bytes a buffered frame and whole runs were no
    # faster. Turn it on for wide models with ample buffers and memory bandwidth (journal/learning-kernels.md).
    stash_activations: bool = False
    # "current" backpropagates late gradients through the newest weights (dense chain only), which saves 1 to 6% of the
    # numerics. It is off because runs under lag diverge, and the gradients no longer match their version tags. Use it
    # for comparisons (journal/learning-kernels.md).
    backward_weights: Literal["stashed", "current"] = "stashed"


class PredictorSettings(Struct, frozen=True, forbid_unknown_fields=True):
    # "regression" is the label-conditioned predictor of Jaderberg et al. It needs no model of the loss, but learns
    # from late gradients only and is far worse at any delay; use it for comparisons (journal/learning-rule.md).
    kind: Literal["head", "regression"] = "head"
    hidden_width: Annotated[int, Meta(gt=0, le=8192)] | None = None  # None: the width up to 128, then half of it
    learning_rate_ratio: Annotated[float, Meta(gt=0, le=100)] = 3.0  # predictor's learning rate over the stage's
    weight_decay: Annotated[float, Meta(ge=0, le=10)] = 0.03  # decoupled weight decay of the predictor
    bias_weight: Annotated[float, Meta(ge=0, le=1)] = 1.0  # weight of the bias; 0 ignores the true gradients
    # How that weight falls with the age of a true gradient; see `staleness`. The other forms are for comparisons:
    # they match the default on long runs and lose on runs of few round trips (journal/learning-staleness.md).
    staleness_weighting: Literal["relative", "constant", "polynomial", "hinge", "drift"] = "relative"
    # Curvature added around a residual block's input, relative to the mean square of the synthetic gradient.
    transport_weight: Annotated[float, Meta(ge=0, le=10)] = 0.6
    # Norm of the head's gradient-matching term, relative to its label gradient. 0.1 raises the agreement by about
    # 0.05. It is off because it costs two more head passes a batch and did not lower the loss. Turn it on for a
    # head whose own loss differs from the model's (journal/learning-rule.md).
    match_weight: Annotated[float, Meta(ge=0, le=10)] = 0.0
    # The share of each batch's rows that get a true gradient (dense chain only). 0.25 reaches the speech target 22%
    # sooner. It is off because its effect on tasks that need the whole depth is unmeasured. Turn it on for tasks like
    # speech, or where the gradients' bytes limit the links (journal/sampled-feedback.md).
    feedback_fraction: Annotated[float, Meta(gt=0, le=1)] = 1.0
    drift_monitor: bool = True  # damp and then pause a stage whose training diverges
