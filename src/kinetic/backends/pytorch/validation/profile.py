"""What the dry run finds out about a chain's inputs, outputs and loss."""

from typing import Literal

from msgspec import Struct

from kinetic.backends.pytorch.buffers.changes import BufferRule
from kinetic.backends.pytorch.pipeline import LossName

FrameAxes = tuple[int, int] | None  # the axes of clips and of time; None for frame data and for pooled clips
Denominator = Literal["labels", "clips", "labels_and_end", "labels_after_first", "input_frames", "class_weights"]
OutputRole = Literal["values", "lengths", "mask", "padding_mask", "zeros"]


class HeadInput(Struct, frozen=True):
    """An output of a stage that its built-in head reads."""

    index: int
    axes: FrameAxes
    frame_shape: tuple[int, ...]


class OutputLayout(Struct, frozen=True):
    """An output of the last stage, which a `BatchHead` imitates."""

    role: OutputRole  # "zeros" for one without a row for each example, such as an auxiliary loss
    dtype: str
    shape: tuple[int, ...]  # of one frame of "values", and otherwise of the whole tensor
    axes: FrameAxes
    time_source: str | None  # the axis of the batch that always had the size of its time axis
    constant_time: int | None
    activation: str  # a key of `HEAD_ACTIVATIONS`


class ReferenceRows(Struct, frozen=True):
    """Rows of a batch of the dry run, with drawn outputs. Each batch's denominator is measured against theirs."""

    microbatches: tuple[int, int]  # the start and the stop of the batch's ids
    rows: list[int]
    output_shape: tuple[int, ...]  # of the whole batch
    output_lengths: list[int] | None
    label_count: float


class HookRecord(Struct, frozen=True):
    """What a stage's step hooks refer to and do; see `record_hooks`."""

    checksums: list[int]
    fingerprints: list[list[float]]


class ChainProfile(Struct, frozen=True, kw_only=True):
    input_names: list[list[str]]  # the named inputs of each stage, and then those of the loss
    has_clips: bool
    frame_axes: list[FrameAxes]  # of each stage's first output
    has_output_time: list[bool]  # whether each stage's first output has as many frames as the last stage's
    output_shape: tuple[int, ...]  # of one frame of the last stage's first output
    label_kind: LossName
    uses_ctc: bool  # whether the loss aligns the last stage's frames by CTC
    denominator: Denominator  # what the loss divides its sum by
    reference_class: int = 0  # the class whose weight counts as 1
    loss_tolerance: float = 1e-4  # of a measured denominator; well above the rounding errors of the loss's dtype
    reference_rows: ReferenceRows | None = None  # None if the denominator is declared, or that of a PyTorch loss
    uses_stage_tensors: bool = False  # whether the loss reads tensors that the last stage stores in its forward pass
    uses_float16: bool = False  # whether a backward pass computes in it
    head_inputs: list[list[HeadInput]] = []  # of each stage
    is_time_last: bool = False  # whether the features are channel-first
    has_blank: bool = False  # whether the loss takes the label 0 for the blank of CTC
    masks_label_padding: bool = False  # whether the loss gets -100 instead of 0 where Kinetic has padded
    extra_padding: dict[str, int] = {}  # by array: any other value that it gets there instead of 0
    count_estimate: tuple[str, float] = ("examples", 1.0)  # for a loss that takes the batch; see `fit_count_estimate`
    output_layouts: list[OutputLayout] = []  # for such a loss, of each output of the last stage
    has_frame_values: bool = False  # whether the target vector of an example holds one float for each frame
    head_activation: str = "identity"  # a key of `HEAD_ACTIVATIONS`
    detached_outputs: list[list[int]] = []  # of each stage: indices in `get_differentiable` that get no true gradient
    recomputed_stages: list[int] = []  # whose backward passes may read state that a later forward pass overwrites
    flat_target_names: list[str] = []  # "loss" and the metrics, if they get targets without their axis of size 1
    head_budgets: list[int] = []  # of each stage, from the first run, so that freezing a layer keeps the saved head
    constant_loss: float = 0.0  # see `measure_constant_loss`; 0 for a standard loss
    loss_floor: float = 0.0  # see `measure_loss_floor`
    tied_names: list[str] | None = None  # of the parameters with several names; None before format version 6
    gradient_norms: list[float] = []  # of each stage in the first microbatch, with `training.global_clip_norm`
    no_grad_stages: list[int] = []  # whose outputs have no autograd graph in the dry run
    has_cached_modules: bool = False  # whether two calls of the factory return the same tensors
    optimizer_settings: list[str | None] = []  # of each stage; see `PipelineBuilder.describe_optimizers`
    schedules: list[tuple[int, int] | None] = []  # likewise; see `TorchUpdater.describe_schedule`
    hooks: list[HookRecord | None] = []  # of each stage
    probes: bytes = b""  # the encoded `ProbeRecord` of each stage
    factory_probes: bytes = b""  # those with drawn buffers and frozen parameters, for a build that lacks the job's
    model_files: dict[str, str] = {}  # the texts that a checkpoint has beside its tensors, by name
    model_tensor_files: dict[str, dict[str, str]] = {}  # its further tensor files: the model's name for each key
    buffer_rules: dict[str, BufferRule] = {}  # of the buffers that the dry run changed, if there are several replicas
