"""The contracts between `protocol`, `learning` and `data`.

The protocol sees tensors only as opaque bytes. A *batch* is a fixed range of consecutive microbatch ids that
travels through the chain as one message and one matrix product.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import TYPE_CHECKING, Any, Protocol

from msgspec import Struct
from numpy.typing import NDArray

if TYPE_CHECKING:
    from kinetic.learning.predictions import PredictionSummary

IGNORED_LABEL = -100  # a class label that counts in no loss or metric, as in PyTorch
Tensors = dict[str, NDArray[Any]]


@dataclass(frozen=True, slots=True, weakref_slot=True)
class Batch:
    """Examples for the first stage.

    Frames: `features` is float32 (frames, feature_count), and `lengths` is None.
    Clips: `features` is zero-padded (clips, time, feature_count), and `lengths` is (clips,).
    `labels` has the leading dimensions of `features`: int32 classes, or float32 regression targets with a trailing
    dimension. For transcripts it is padded (clips, tokens), token 0 is the CTC blank, and `label_lengths` is set.
    `features` may also be integer tokens, for a PyTorch model. `names` identifies each clip in messages to the user.
    `extras` holds further model inputs by name, each with the leading dimension of `features`.
    From a data factory, class labels may be `IGNORED_LABEL`, and time-strided regression targets have `label_lengths`.
    With `decoder_input_ids` in `extras`, transcripts may hold token 0, and are padded with `IGNORED_LABEL`.
    With `DataSettings.keeps_labels`, `labels` is as collated instead, and has any shape with a row for each example.
    """

    features: NDArray[Any]
    labels: NDArray[Any]
    lengths: NDArray[Any] | None = None
    label_lengths: NDArray[Any] | None = None
    names: Sequence[str] | None = None
    extras: Mapping[str, NDArray[Any]] = field(default_factory=dict)
    time_axis: int = 1  # of `features`
    collated_labels: NDArray[Any] | None = None  # from a data factory: `labels` in their original shape and padding
    # By name of an array: where Kinetic has written padding, and the value that a model must get there. The
    # arrays have 0 or `IGNORED_LABEL` until `fill_padding`, so that a job's digests do not depend on its model.
    padding_masks: Mapping[str, NDArray[Any]] = field(default_factory=dict)
    padding_values: Mapping[str, int] = field(default_factory=dict)
    partial_keys: frozenset[str] = frozenset()  # the extra inputs that only some examples have, and `extras` lacks
    has_left_padding: bool = False  # if so, only `attention_mask` marks the padding

    def fill_padding(self) -> "Batch":
        arrays = {**self.extras, "features": self.features, "labels": self.labels}
        for name in self.padding_masks.keys() & self.padding_values.keys():
            arrays[name] = arrays[name].copy()
            arrays[name][self.padding_masks[name]] = self.padding_values[name]
        return replace(
            self,
            features=arrays["features"],
            labels=arrays["labels"],
            extras={name: arrays[name] for name in self.extras},
            collated_labels=arrays["labels"] if self.collated_labels is self.labels else self.collated_labels,
            padding_masks={},
        )


class Dataset(Protocol):
    """Training examples as a pure function of (data set, seed, microbatch id), and the held-out examples."""

    @property
    def feature_count(self) -> int: ...

    @property
    def class_count(self) -> int:
        """The number of classes, of tokens including the blank, or of regression outputs."""

    @property
    def microbatch_count(self) -> int:
        """The number of microbatches in the whole job."""

    @property
    def fingerprint(self) -> str:
        """A short string that changes when the mapping from ids to examples changes, but not with the job length."""

    def read_microbatches(self, ids: range) -> Batch: ...

    def iterate_validation(self, frame_limit: int | None = None) -> Iterator[Batch]:
        """Yield the held-out set, or a fixed sample of about `frame_limit` frames of it."""


class SavedContext(Protocol):
    """What a forward pass keeps for its late backward pass."""

    @property
    def nbytes(self) -> int:
        """Bytes held in addition to the payload, the output and the weights, which the protocol counts itself.

        It is largest right after `forward`.
        """

    @property
    def is_head_unused(self) -> bool:
        """Whether the weights did not need their head, so that `forward` skipped it even without `is_shedding`."""

    def spill_values(self, spill_bytes: Callable[[bytes], bytes]) -> None:
        """Replace its large arrays by the results of `spill_bytes`, which are held on disk."""

    def take_interim(self) -> bytes:
        """Return the interim gradient that `forward` computed for `needs_interim`, and release it.

        It is the head's gradient, backpropagated to the stage's input and weighted by the trust in that head. The
        result is empty at the first and the last stage, under other rules, and while the head has no trust.
        """


class StageModel(Protocol):
    """A replica's numerics for one stage. It shares nothing mutable with a `StageOptimizer`.

    It has three accumulators. *Update sums* step the stage's weights. They come from `forward` under the synthetic
    rule and at the last stage, and otherwise from `backward`. *Feedback sums* and *interim sums* correct the
    predictor. They come from `backward` under the synthetic rule, at every stage but the last.

    `forward` and `backward` raise `NonFiniteError` instead of returning or accumulating a NaN or infinity, and
    `MemoryError` if the host or the device has no memory left. A batch may be passed forward more than once.
    """

    def load_weights(self, data: bytes) -> Any:
        """Return an immutable handle for the result of `StageOptimizer.dump_weights`."""

    def read_examples(self, ids: range) -> object:
        """At the first stage, return a handle. While that exists, the next `forward` of `ids` need not read them."""

    def forward(
        self,
        weights: Any,
        ids: range,
        payload: bytes,
        *,
        accumulate: bool,
        is_backlogged: bool,
        needs_interim: bool = False,
        is_shedding: bool = False,
    ) -> tuple[bytes, SavedContext]:
        """Return the next stage's payload (activations and labels) and the saved context.

        The first stage gets an empty `payload` and reads `ids` from the data set. The last stage returns the true
        gradient of its *input*, and gets no `backward` call. `is_backlogged` asks for the smallest saved context.
        `needs_interim` asks for `SavedContext.take_interim`, with or without `accumulate`. `is_shedding` skips the head
        and the synthetic backward pass: the rows still count in the update sums, but the stage learns them from their
        late gradients alone, and there is no interim gradient. It has no effect at a stage without a head.
        """

    def backward(self, saved_context: Any, gradient: bytes, *, accumulate: bool, is_interim: bool = False) -> bytes:
        """Return the gradient of the input (empty at the first stage), through the forward pass's weights.

        A saved context gets at most one interim gradient and then the true one. It records the interim gradient as the
        batch's counted estimate even without `accumulate`, so that the true gradient corrects that estimate.
        """

    def take_update(self, *, is_remote: bool) -> bytes:
        """Return the update sum and reset it. `is_remote` means that it will cross the network."""

    def take_feedback(self, *, is_remote: bool) -> bytes:
        """Return the feedback sum and reset it."""

    def take_interim(self, *, is_remote: bool) -> bytes:
        """Return the interim sum and reset it. A `SumReducer` treats it as a feedback sum."""


class SumReducer(Protocol):
    def merge_sums(self, sums: Sequence[bytes], *, is_feedback: bool) -> bytes:
        """Return the total of several sums of one kind that were taken with `is_remote`, in the same encoding."""

    def split_sum(self, data: bytes, chunk_bytes: int) -> list[bytes]:
        """Return as many chunks as for any other sum of its kind, or none if `data` is better sent whole."""

    def merge_chunks(self, index: int, chunks: Sequence[bytes]) -> bytes:
        """Return the chunk `index` of the total of several sums, from that chunk of each."""

    def join_sum(self, chunks: Sequence[bytes]) -> bytes: ...

    def split_weights(self, data: bytes, chunk_bytes: int) -> list[bytes]: ...

    def join_weights(self, chunks: Sequence[bytes]) -> bytes: ...


class Arrival(Struct, frozen=True):
    """What a stage's ledgers say about the batches of one sum of late gradients."""

    batch_count: int
    delay_steps: float  # the mean age of the weights of their forward passes
    estimate_age_steps: float  # the mean age of their own steps; it exceeds `delay_steps` if they were replayed
    interim_count: int = 0  # those whose counted estimate is an interim gradient
    awaiting_count: int = 0  # all batches whose interim gradient awaited a true one before this arrival


class LeadLimit(Struct, frozen=True):
    """How many steps a stage may make beyond its newest true gradient, apart from the limits of the job."""

    steps: int | None = None  # None while the stage can learn from its predictor alone
    covers_outage: bool = True  # whether `steps` does not apply once true gradients have stopped arriving


class UpdateOrigin(Struct, frozen=True):
    """Where the passes of update sums ran, if each continues from the buffers that its process's previous one left."""

    is_local: bool  # all ran in the optimizer's process, with weights that this optimizer has published
    changes: range  # the indices of those that changed a buffer, among such passes of their process and optimizer


class StageOptimizer(Protocol):
    """One stage's weights, predictor and optimizer state. Equal states and calls give equal results, bit for bit.

    The `add_` methods keep no reference to `sums`, and raise `NonFiniteError` before they change anything.
    """

    def add_update(self, sums: bytes) -> None:
        """Add update sums to the open sum, which is not part of `dump_state`."""

    def read_origin(self, sums: bytes) -> UpdateOrigin | None:
        """Return None if the passes of these update sums are independent. Any thread may call it."""

    def has_changed_buffers(self) -> bool:
        """Return whether passes with an `UpdateOrigin` have changed a buffer of the state that was loaded."""

    def add_feedback(self, sums: bytes, arrival: Arrival) -> None:
        """Add feedback sums to the saved state."""

    def add_interim(self, sums: bytes, arrival: Arrival) -> None:
        """Add interim sums to the saved state."""

    def apply_update(self, step: int, progress: float) -> None:
        """Make a step from the open sum, unless that is empty.

        `step` counts the earlier steps, and `progress` is the applied fraction of the job's microbatches. Raises
        `NonFiniteError` rather than produce a non-finite state, and `DivergenceError` at the last stage.
        """

    def get_lead_limit(self) -> LeadLimit:
        """Return the limit on the next step."""

    def dump_weights(self) -> bytes:
        """Return what a replica needs of the stage and predictor weights."""

    def dump_state(self) -> Tensors:
        """Return the whole state; the arrays are valid until the next call of another method.

        Names start with `model/`, `predictor/` or `optimizer/`. After `model/` comes the name of the parameter or
        buffer in the unsplit model.
        """

    def get_metrics(self) -> dict[str, float]:
        """Return finite moving averages such as `loss` and `trust`."""

    def get_notice(self) -> str | None:
        """Return a message for the user about training examples that could not be used, if there were any."""

    def is_awaiting_pass(self) -> bool:
        """Return whether `apply_update` is blocked by a pass of this process. Any thread may call it."""


class ModelProfile(Struct, frozen=True):
    """What validating a model has measured. The job record keeps it, so that workers and resumed runs agree."""

    split_indices: list[int] | None = None  # the layers of an `nn.Sequential` that start the second and later stages
    has_random_weights: bool = False  # whether the initial weights of a PyTorch model all depend on the seed
    has_trained_weights: bool = False  # whether they are from `model.initial_weights` or have trained spectra
    parameter_counts: list[int] | None = None  # the results of `Model.count_parameters`
    state_bytes: int = 0  # an estimated upper bound of the largest `StageOptimizer.dump_state` result
    target_variance: float | None = None  # see `measure_target_variance`; `create_job` sets it
    chain: dict[str, Any] | None = None  # the fields of a `ChainProfile` of the PyTorch back end
    signatures: bytes | None = None  # the encoded `StageSignature` of each stage of a PyTorch model
    has_verified_signatures: bool = False  # false if the run has saved versions that predate its `signatures`
    unverified_commit_ids: list[tuple[int, int]] | None = None  # of those versions, by stage


class Model(Protocol):
    """A whole chain. `kinetic.backends.models.create_model` builds one from the job's settings."""

    @property
    def stage_count(self) -> int: ...

    @property
    def profile(self) -> ModelProfile: ...

    def count_parameters(self, stage: int) -> int:
        """Return the number of trainable parameters of the stage and its head."""

    def is_brief(self, stage: int, frame_count: int) -> bool:
        """Return whether a pass over `frame_count` frames and a step each surely take less than about 10 ms."""

    def create_stage(self, stage: int) -> StageModel: ...

    def release_initial_weights(self, stage: int) -> None:
        """Free the copy that `create_stage` has kept for `create_optimizer`, which may then take longer."""

    def create_optimizer(self, stage: int, state: Tensors | None) -> StageOptimizer:
        """Continue from a `dump_state` result, or start from the seeded initial weights."""

    def evaluate(
        self,
        parameters: Mapping[str, NDArray[Any]],
        batches: Iterable[Batch],
        predictions: "PredictionSummary | None" = None,
    ) -> dict[str, float]:
        """Return `loss`, the user's metrics and, where defined, `accuracy`, `error_rate` and `word_error_rate`.

        `parameters` has the unsplit model's names. Each batch's outputs are added to `predictions`.
        """
