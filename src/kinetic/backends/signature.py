"""What each stage of a PyTorch model saves. The job record keeps it, so that every process matches tensors by name."""

import zlib
from collections.abc import Iterator, Mapping, Sequence

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from kinetic.interfaces import ModelProfile

_DIFFERENCE_COUNT_MAX = 8


class TensorSignature(Struct, frozen=True, array_like=True):
    dtype: str
    shape: tuple[int, ...]
    is_trainable: bool
    first_name: str  # the same for all names of a tied tensor


class StageSignature(Struct, frozen=True):
    tensors: dict[str, TensorSignature]  # of the stage and its head; flat vectors have this order
    optimizers: list[str] = []  # the class names; empty if the stage has never had a trainable parameter
    is_scale_invariant: bool = True  # see `Updater`


def encode_signatures(signatures: Sequence[StageSignature]) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(signatures))  # the job record must fit one request to etcd


def decode_signatures(data: bytes | None) -> list[StageSignature]:
    return msgspec.msgpack.decode(zlib.decompress(data), type=list[StageSignature]) if data else []


def describe_profile_changes(saved: ModelProfile, current: ModelProfile, *, allows_freezing: bool) -> str:
    old, new = decode_signatures(saved.signatures), decode_signatures(current.signatures)
    if allows_freezing and old and new:
        old_ties, new_ties = ((profile.chain or {}).get("tied_names") for profile in (saved, current))
        tied_names = set(new_ties or ()).intersection((new_ties or ()) if old_ties is None else old_ties)
        old, new = _omit_freezing_of_ties(old, new, tied_names)
    if old and new and len(old) != len(new):
        differences = _iterate_differences(_join_signatures(old), _join_signatures(new), allows_freezing)
        return _join_differences([f"the model {text}" for text in differences])
    return describe_model_changes(old, dict(enumerate(new)), allows_freezing=allows_freezing)


def _omit_freezing_of_ties(
    old: list[StageSignature], new: list[StageSignature], tied_names: set[str]
) -> list[list[StageSignature]]:
    """Leave out the tied tensors whose only change is `requires_grad`, which decides the stages that save them."""
    before, after = (_join_signatures(signatures).tensors for signatures in (old, new))
    names = {
        name
        for name in tied_names & before.keys() & after.keys()
        if before[name].is_trainable != after[name].is_trainable and before[name].shape == after[name].shape
    }
    return [
        [
            replace(stage, tensors={name: item for name, item in stage.tensors.items() if name not in names})
            for stage in signatures
        ]
        for signatures in (old, new)
    ]


def _join_signatures(signatures: Sequence[StageSignature]) -> StageSignature:
    """Return the signature of the unsplit model. Which stage's frozen copy has the first name depends on the split."""
    items = (item for signature in signatures for item in signature.tensors.items())
    return StageSignature(
        {
            name: item if item.is_trainable else replace(item, first_name=name)
            for name, item in items
            if not name.startswith("predictor/")
        },
        sorted({name for signature in signatures for name in signature.optimizers}),
    )


def describe_model_changes(
    saved: Sequence[StageSignature], current: Mapping[int, StageSignature], *, allows_freezing: bool
) -> str:
    """Return how the stages in `current` differ from `saved`, or an empty string."""
    differences = [
        f"stage {stage} {text}"
        for stage, signature in enumerate(saved)
        if stage in current
        for text in _iterate_differences(signature, current[stage], allows_freezing)
    ]
    return _join_differences(differences)


def _join_differences(differences: list[str]) -> str:
    omitted_count = len(differences[_DIFFERENCE_COUNT_MAX:])
    return "; ".join(differences[:_DIFFERENCE_COUNT_MAX]) + (f"; and {omitted_count} more" if omitted_count else "")


def _iterate_differences(saved: StageSignature, current: StageSignature, allows_freezing: bool) -> Iterator[str]:
    for name, old in saved.tensors.items():
        if (new := current.tensors.get(name)) is None:
            yield f"no longer has the tensor {name!r}"
        elif (new.dtype, new.shape) != (old.dtype, old.shape):
            yield f"has {name!r} as {new.dtype} {new.shape} instead of {old.dtype} {old.shape}"
        elif new.first_name != old.first_name:
            yield f"has tied or untied {name!r}"
        elif new.is_trainable != old.is_trainable and not allows_freezing:
            yield f"has {name!r} with requires_grad={new.is_trainable} instead of {old.is_trainable}"
    yield from (f"has a new tensor {name!r}" for name in current.tensors if name not in saved.tensors)
    if saved.optimizers and current.optimizers and saved.optimizers != current.optimizers:
        yield f"has the optimizer {' and '.join(current.optimizers)} instead of {' and '.join(saved.optimizers)}"
