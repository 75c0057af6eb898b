"""Convert what a collate function returns to a `Batch`."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from kinetic.data.factory.tokenizers import Tokenizer
from kinetic.data.settings import CLASS_COUNT_MAX
from kinetic.errors import ConfigError, DataError
from kinetic.interfaces import IGNORED_LABEL, Batch

# The accepted keys of each field, in the order of a tuple's items. The later keys are Hugging Face's and Lhotse's.
FIELD_KEYS = {
    "features": ("features", "input_values", "input_features", "input_ids", "inputs"),
    "labels": ("labels", "label", "targets", "text"),
    "lengths": ("lengths", "input_lengths"),
    "label_lengths": ("label_lengths", "target_lengths"),
}
_REQUIRED_FIELDS = ("features", "labels")
_DTYPES_BY_KIND = {"f": np.float32, "i": np.int64, "u": np.int64, "b": np.int64}
DECODER_INPUT_KEY = "decoder_input_ids"  # marks the labels as the targets of an attention decoder, not of CTC
_EXTRA_LENGTHS_KEY = "extras.lengths"
_IRREGULAR_KEY = "labels.irregular"  # marks labels that `pad_examples` has padded on another axis than time
_PADDING_PREFIX = "padding."  # of the keys for `Batch.padding_masks`
_PARTIAL_KEYS_KEY = "extras.partial"  # for `Batch.partial_keys`
LEFT_PADDING_ERROR = "attention_mask has padding before the end of a row; pad on the right"
STACKING_REMEDY = "set cluster.batch_microbatches to 1, and raise data.microbatch_frames instead"
BATCH_LOSS_REMEDY = "a loss with a `batch` parameter gets the labels as collated (docs/own-model.md)"

# "frame_values" are regression targets with one value for each frame, without a last axis. None keeps the dtype.
TargetKind = Literal["classes", "targets", "frame_values"] | None


def _select_fields(value: Any, description: str) -> tuple[dict[str, Any], dict[str, Any]]:
    """Return the fields of `FIELD_KEYS` that are present, and the other items by key."""
    names = getattr(value, "_fields", ())
    if any(
        name in keys for index, keys in enumerate(FIELD_KEYS.values()) for name in names[:index] + names[index + 1 :]
    ):
        value = value._asdict()  # a named tuple whose names contradict their positions
    if isinstance(value, tuple | list) and 2 <= len(value) <= len(FIELD_KEYS):
        return {
            name: item
            for name, item in zip(FIELD_KEYS, value, strict=False)
            if item is not None or name in _REQUIRED_FIELDS
        }, {}
    if not isinstance(value, Mapping):
        raise ConfigError(f"{description} has the type {type(value).__name__}; expected (features, labels) or a dict")
    fields, extras = {}, {key: item for key, item in value.items() if item is not None}
    for name, keys in FIELD_KEYS.items():
        if key := next((key for key in keys if key in extras), None):
            fields[name] = extras.pop(key)
        elif name in _REQUIRED_FIELDS:
            raise ConfigError(f"{description} has no {name}; expected one of the keys {', '.join(keys)}")
    return fields, extras


def _convert_array(value: Any, *, keeps_bool: bool = False) -> NDArray[Any]:
    if hasattr(value, "is_floating_point"):  # a PyTorch tensor, whose dtype NumPy may lack
        value = (value.float() if value.is_floating_point() else value).numpy(force=True)
    array = np.asarray(value)
    if not array.size and isinstance(value, list | tuple):  # an empty transcript
        return array.astype(np.int64)
    if (kind := array.dtype.kind) not in _DTYPES_BY_KIND:
        raise ConfigError(f"expected numbers, but got {value!r:.80}; convert the examples in Corpus.collate")
    return array.astype(bool if keeps_bool and kind == "b" else _DTYPES_BY_KIND[kind], "C", copy=False)


def are_whole_classes(labels: NDArray[Any]) -> NDArray[Any]:
    """Return whether each float label can be a class."""
    is_valid = ((labels >= 0) & (labels < CLASS_COUNT_MAX)) | (labels == IGNORED_LABEL)
    result: NDArray[Any] = is_valid & (labels == np.rint(labels))
    return result


def convert_targets(labels: NDArray[Any], kind: TargetKind, time_rank: int) -> NDArray[Any]:
    """`time_rank` is the rank of an array with one value for each frame."""
    if kind == "classes":
        return labels.astype(np.int64) if labels.dtype.kind == "f" and are_whole_classes(labels).all() else labels
    labels = labels.astype(np.float32, copy=False) if kind else labels
    return labels[..., None] if kind == "frame_values" and labels.ndim == time_rank else labels


def _stack_padded(arrays: Sequence[NDArray[Any]], axis: int | None = 0, padding: float = 0) -> NDArray[Any]:
    """Stack along a new first dimension, after padding the end of `axis`, or of every axis if that is None."""
    if len({array.shape for array in arrays}) == 1:
        return np.array(arrays)
    nonempty = [array for array in arrays if array.size] or arrays[:1]  # an empty list has no meaningful dtype or shape
    sizes = list(zip(*(array.shape for array in nonempty), strict=True))
    if axis is not None and any(len(set(item)) > 1 for index, item in enumerate(sizes) if index != axis % len(sizes)):
        raise ValueError(f"the shapes {sorted({array.shape for array in nonempty})} differ outside the time dimension")
    result = np.full((len(arrays), *map(max, sizes)), padding, np.result_type(*{array.dtype for array in nonempty}))
    for index, array in enumerate(arrays):
        if array.size:
            result[(slice(index, index + 1), *(slice(size) for size in array.shape))] = array
    return result


def _pad_field(name: str, arrays: Sequence[NDArray[Any]], axis: int | None = 0) -> dict[str, Any]:
    """Return the stacked arrays, and the mask of their padding if that may need another value than 0.

    An extra input has its mask even without padding, which shows that Kinetic pads it.
    """
    stacked = _stack_padded(arrays, axis)
    keeps_zeros = stacked.dtype.kind == "f" or all(item.shape == stacked.shape[1:] for item in arrays)
    if stacked.ndim < 2 or (name in _REQUIRED_FIELDS and keeps_zeros):
        return {name: stacked}
    mask = ~_stack_padded([np.ones_like(item, bool) for item in arrays], axis)
    return {name: stacked, _PADDING_PREFIX + name: mask}


def is_padding_mask(name: str, array: NDArray[Any]) -> bool:
    """Return whether True means padding in an extra input, as in PyTorch's `src_key_padding_mask`."""
    return name.endswith("padding_mask") and array.dtype == bool and array.ndim == 2 and not array[:, :1].any()


def _list_partial_keys(extras: Sequence[Mapping[str, Any]]) -> frozenset[str]:
    return frozenset(key for item in extras for key in item if not all(key in other for other in extras))


def _count_prefix(mask: NDArray[Any], cause: str) -> NDArray[Any]:
    """Return the number of true values in each row of `mask`, which must all precede the false ones."""
    if (mask[:, 1:] > mask[:, :-1]).any():
        raise DataError(cause)
    counts: NDArray[Any] = mask.sum(axis=1)
    return counts


def _count_unmasked(attention_mask: Any) -> NDArray[Any]:
    return _count_prefix(_convert_array(attention_mask) > 0, LEFT_PADDING_ERROR)


def _count_unpadded(labels: NDArray[Any]) -> int:
    """Return the length of one example's labels without the `IGNORED_LABEL`s at their end."""
    return int((labels != IGNORED_LABEL).nonzero()[0].max(initial=-1)) + 1


def _pad_extras(extras: Sequence[dict[str, Any]]) -> dict[str, Any]:
    result: dict[str, Any] = {key: [item.get(key) for item in extras] for key in extras[0]}
    for key, values in list(result.items()):
        with suppress(ConfigError, ValueError):  # `convert_collated` reports the values that are not arrays
            result |= _pad_field(key, [_convert_array(value, keeps_bool=True) for value in values], None)
    return result | {_PARTIAL_KEYS_KEY: _list_partial_keys(extras)}


def pad_examples(
    examples: Sequence[Any], *, is_time_last: bool = False, target_kind: TargetKind = None
) -> dict[str, Any]:
    """The default collate function. Examples with a sequence of labels are clips, and have lengths.

    The lengths of other examples are an extra input, which only a stage that asks for it gets.
    """
    if any(isinstance(example, tuple | list) and len(example) != 2 for example in examples):
        raise ConfigError("an example is not a (features, label) pair; set Corpus.collate")
    fields, extras = zip(*(_select_fields(example, "an example") for example in examples), strict=True)
    features, labels = [_convert_array(item["features"]) for item in fields], [item["labels"] for item in fields]
    axis = -1 if is_time_last else 0
    padded_lengths = [item.shape[axis] for item in features]
    result = _pad_extras(extras) | _pad_field("features", features, axis)

    def read_lengths() -> Any:
        if "lengths" in fields[0]:
            return [_convert_array(item["lengths"]).item() for item in fields]
        mask = result.get("attention_mask")  # one of another shape belongs to the labels or to an extra input
        has_frame_mask = isinstance(mask, np.ndarray) and mask.shape == (len(features), max(padded_lengths))
        return _count_unmasked(mask) if has_frame_mask else padded_lengths

    if isinstance(labels[0], str):
        return result | {"labels": labels, "lengths": read_lengths()}
    original_labels = list(map(_convert_array, labels))
    labels = [convert_targets(item, target_kind, 1) for item in original_labels]
    longest = max(labels, key=np.size)

    def stack_labels(axis: int | None) -> dict[str, Any]:
        """`axis` is that of time, if the labels have one."""
        try:
            stacked = {"labels": np.stack(labels)} if axis is None else _pad_field("labels", labels, axis)
        except ValueError:
            stacked = _pad_field("labels", labels, None) | {_IRREGULAR_KEY: np.ones(len(labels), bool)}
        has_added_axis = longest.ndim > max(item.ndim for item in original_labels)
        return stacked | {"labels": stacked["labels"][..., 0]} if has_added_axis else stacked

    if longest.ndim < (2 if longest.dtype.kind == "f" and longest.size else 1):
        with suppress(DataError):  # an example that is padded on the left has only its mask
            result[_EXTRA_LENGTHS_KEY] = read_lengths()
        return {_EXTRA_LENGTHS_KEY: None} | result | stack_labels(None)
    label_axis = (
        -1
        if all(
            _has_time_last(item.shape, time, is_time_last) for item, time in zip(labels, padded_lengths, strict=True)
        )
        else 0
    )
    result |= stack_labels(label_axis) | {"lengths": read_lengths()}
    label_lengths = [item.shape[label_axis] for item in labels]
    if "label_lengths" in fields[0]:
        return result | {"label_lengths": [_convert_array(item["label_lengths"]).item() for item in fields]}
    if label_lengths == padded_lengths and DECODER_INPUT_KEY not in result:
        return result
    return result | {"label_lengths": label_lengths if longest.ndim > 1 else list(map(_count_unpadded, labels))}


def _has_time_last(label_shape: tuple[int, ...], time: int, is_time_last: bool) -> bool:
    """Return whether the regression targets of one clip are (targets, time). They follow the features' layout."""
    return is_time_last and len(label_shape) == 2 and (label_shape[1] == time or label_shape[0] != time)


def _convert_lhotse_batch(batch: Mapping[str, Any]) -> dict[str, Any]:
    """A row may have several supervisions, whose texts are joined."""
    supervisions, row_count = batch["supervisions"], len(batch["inputs"])
    unit = "frame" if "num_frames" in supervisions else "sample"
    rows, starts, counts = (supervisions[key].tolist() for key in ("sequence_idx", f"start_{unit}", f"num_{unit}s"))
    texts: list[list[str]] = [[] for _ in range(row_count)]
    lengths = [0] * row_count
    for start, row, count, text in sorted(zip(starts, rows, counts, supervisions["text"], strict=True)):
        texts[row].append(text)
        lengths[row] = min(max(lengths[row], start + count), batch["inputs"].shape[1])
    others = {key: value for key, value in batch.items() if key != "supervisions"}
    return others | {"labels": [" ".join(items) for items in texts], "lengths": lengths}


def convert_collated(result: Any, tokenizer: Tokenizer | None, *, is_time_last: bool) -> tuple[Batch, set[str]]:
    """Return the arrays of `result` as they are, and the keys whose values are not arrays with a row for each example.

    `complete_batch` interprets the labels.
    """
    if isinstance(result, Mapping) and "supervisions" in result:
        result = _convert_lhotse_batch(result)
    fields, others = _select_fields(result, "the result of Corpus.collate")
    if isinstance(fields["labels"], list | tuple) and all(isinstance(label, str) for label in fields["labels"]):
        if tokenizer is None:
            raise ConfigError(f"the labels are text, such as {fields['labels'][0]!r}; set Corpus.tokenizer")
        token_ids = [np.array(tokenizer.encode_text(text), np.int64) for text in fields["labels"]]
        others |= _pad_field("labels", token_ids)
        fields |= {"labels": others.pop("labels"), "label_lengths": [len(item) for item in token_ids]}
    padding_keys = [key for key in others if str(key).startswith(_PADDING_PREFIX)]
    padding_masks = {key.removeprefix(_PADDING_PREFIX): others.pop(key) for key in padding_keys}
    partial_keys, has_left_padding = others.pop(_PARTIAL_KEYS_KEY, frozenset()), False
    if _EXTRA_LENGTHS_KEY in others:
        others["lengths"] = others.pop(_EXTRA_LENGTHS_KEY)
    if "lengths" not in fields and "attention_mask" in others and _EXTRA_LENGTHS_KEY not in result:
        try:
            fields["lengths"] = _count_unmasked(others["attention_mask"])
        except DataError:
            row_count, time = _convert_array(others["attention_mask"]).shape[:2]
            fields["lengths"], has_left_padding = np.full(row_count, time), True
    arrays = {name: _convert_array(value) for name, value in fields.items()}
    features, extras = arrays["features"], {}
    if features.ndim < 2 or any(array.shape[:1] != features.shape[:1] for array in arrays.values()):
        shapes = ", ".join(f"{name} {array.shape}" for name, array in arrays.items())
        raise ConfigError(f"the collated batch has {shapes}; expected one row for each example in every array")
    for key, value in others.items():
        with suppress(ConfigError, ValueError):
            if (array := _convert_array(value, keeps_bool=True)).shape[:1] == features.shape[:1]:
                extras[key] = array
    batch = Batch(features, arrays["labels"], arrays.get("lengths"), arrays.get("label_lengths"))
    batch = replace(batch, padding_masks=padding_masks, partial_keys=partial_keys, has_left_padding=has_left_padding)
    padded_keys = padding_masks.keys() & extras.keys()
    batch = replace(batch, padding_values={key: True for key in padded_keys if is_padding_mask(key, extras[key])})
    return replace(batch, extras=extras, time_axis=features.ndim - 1 if is_time_last else 1), others.keys() - extras


def has_label_time(batch: Batch) -> bool:
    """Return whether the labels have a time dimension of their own: transcripts, or time-strided regression targets."""
    labels = _get_time_major_labels(batch)
    is_sequence = labels.ndim == (3 if labels.dtype.kind == "f" else 2)
    is_unaligned = labels.shape[1:2] != (batch.features.shape[batch.time_axis],) or DECODER_INPUT_KEY in batch.extras
    return batch.label_lengths is not None or (is_sequence and is_unaligned)


def _get_time_major_labels(batch: Batch) -> NDArray[Any]:
    is_transposed = _has_time_last(batch.labels.shape[1:], batch.features.shape[-1], batch.time_axis != 1)
    return batch.labels.swapaxes(1, 2) if is_transposed else batch.labels


def _validate_lengths(name: str, lengths: NDArray[Any], minimum: int, maximum: int) -> NDArray[Any]:
    if lengths.ndim != 1 or lengths.dtype.kind != "i" or lengths.min() < minimum or lengths.max() > maximum:
        raise DataError(f"{name} is {lengths.tolist()!r:.80}; expected integers from {minimum} to {maximum}")
    return lengths.astype(np.int32)


def _infer_label_lengths(
    batch: Batch, labels: NDArray[Any], lengths: NDArray[Any], counts_class_0: bool
) -> NDArray[Any]:
    time = batch.features.shape[batch.time_axis]
    if batch.label_lengths is not None:
        return batch.label_lengths
    if labels.dtype.kind == "f":
        if lengths.min() < time:
            raise DataError(
                f"the padded targets have {labels.shape[1]} frames and the features {time}; return label_lengths"
            )
        return np.full(len(labels), labels.shape[1])
    if counts_class_0 or DECODER_INPUT_KEY in batch.extras:
        return np.array(list(map(_count_unpadded, labels)))
    return _count_prefix(
        labels > 0,
        "a transcript has id 0, which is reserved for the CTC blank, or padding before its end; for frame classes, "
        "return label_lengths or pad with -100",
    )


def get_label_padding(batch: Batch) -> int:
    """A loss of padded clips may rely on the `IGNORED_LABEL`s with which the recipe pads."""
    labels, lengths = batch.labels, batch.lengths if batch.label_lengths is None else batch.label_lengths
    if labels.dtype.kind != "i" or labels.ndim != 2 or lengths is None:
        return 0
    is_ignored = DECODER_INPUT_KEY in batch.extras or IGNORED_LABEL in labels[lengths < labels.shape[1], -1:]
    return IGNORED_LABEL if is_ignored else 0


def keep_collated_labels(batch: Batch) -> Batch:
    """The alternative to `complete_batch` that assumes no layout."""
    assert batch.collated_labels is not None
    if batch.lengths is not None:
        _validate_lengths("lengths", batch.lengths, 1, batch.features.shape[batch.time_axis])
    if batch.label_lengths is not None:
        _validate_lengths("label_lengths", batch.label_lengths, 0, max(batch.collated_labels.shape[1:], default=1))
    extras = {key: values for key, values in batch.extras.items() if key != _IRREGULAR_KEY}
    return replace(batch, labels=batch.collated_labels, extras=extras)


def complete_batch(batch: Batch, *, needs_label_lengths: bool, counts_class_0: bool = False) -> Batch:
    """Return `batch` in the form that `Batch` documents: with all lengths, and uniformly padded labels.

    `counts_class_0` means that a label 0 is neither the CTC blank nor padding.
    """
    labels, time = _get_time_major_labels(batch), batch.features.shape[batch.time_axis]
    is_regression = labels.dtype.kind == "f"
    has_sequences = labels.ndim == (3 if is_regression else 2)
    if batch.has_left_padding:
        raise DataError(LEFT_PADDING_ERROR)
    if _IRREGULAR_KEY in batch.extras:
        raise DataError(f"the shapes of the labels differ outside the time dimension; {BATCH_LOSS_REMEDY}")
    if labels.ndim > (3 if is_regression else 2) or (needs_label_lengths and not has_sequences):
        raise ConfigError(f"the labels have dtype {labels.dtype} and shape {labels.shape}; {BATCH_LOSS_REMEDY}")
    if is_regression and not has_sequences:
        labels = labels.reshape(len(labels), -1)
    if batch.lengths is None and not has_sequences:
        return replace(batch, labels=labels if is_regression else labels.astype(np.int32))
    lengths = _validate_lengths(
        "lengths", np.full(len(labels), time) if batch.lengths is None else batch.lengths, 1, time
    )
    label_lengths = None
    if needs_label_lengths:
        label_lengths = _infer_label_lengths(batch, labels, lengths, counts_class_0)
        label_lengths = _validate_lengths("label_lengths", label_lengths, 0, labels.shape[1])
    elif has_label_time(batch):
        raise DataError(f"the labels have shape {labels.shape}; expected one for each frame, as in other examples")
    elif not has_sequences:  # as in shards, the label of a clip applies to all of its frames
        labels = labels[:, None].repeat(time, axis=1)
    labels = labels.astype(np.float32 if is_regression else np.int32, "C")
    is_padding = np.arange(labels.shape[1]) >= (lengths if label_lengths is None else label_lengths)[:, None]
    batch = replace(batch, labels=labels, lengths=lengths, label_lengths=label_lengths)
    collated_values = set(labels[is_padding].tolist()) if not is_regression and has_sequences else set()
    labels[is_padding] = get_label_padding(batch)
    masks = {name: mask for name, mask in batch.padding_masks.items() if name != "labels"}
    if is_regression or not has_sequences:
        return replace(batch, padding_masks=masks)
    is_own_value = len(collated_values) == 1 and collated_values.isdisjoint((0, IGNORED_LABEL))  # an `ignore_index`
    values = {"labels": collated_values.pop()} if is_own_value else {}
    return replace(
        batch, padding_masks=masks | {"labels": is_padding}, padding_values={**batch.padding_values, **values}
    )


def join_batches(
    batches: Sequence[Batch], label_padding: int = 0, get_padding: Callable[[str], float] = lambda _: 0
) -> Batch:
    """`get_padding` returns the value with which the features, the labels or the extra input of a name are padded."""

    def join_arrays(parts: list[Any], axis: int | None = 0, padding: float = 0, name: str | None = None) -> Any:
        if parts[0] is None:
            return None
        if len({part.shape[1:] for part in parts}) == 1:
            return np.concatenate(parts)
        if first.has_left_padding:
            raise ConfigError(f"microbatches with padding on the left cannot be stacked; {STACKING_REMEDY}")
        return _stack_padded([row for part in parts for row in part], axis, get_padding(name) if name else padding)

    if len(batches) == 1:
        return batches[0]
    label_masks = [batch.padding_masks.get("labels", np.zeros(batch.labels.shape, bool)) for batch in batches]
    label_value = next((batch.padding_values["labels"] for batch in batches if "labels" in batch.padding_values), 0)
    if not label_value and batches[0].labels.dtype.kind == "i" and len({item.shape[1:] for item in label_masks}) > 1:
        label_value = int(get_padding("labels"))
    first = replace(batches[0], has_left_padding=any(batch.has_left_padding for batch in batches))
    batches = _add_omitted_masks(batches)
    filled = [batch.fill_padding() for batch in batches]
    partial_keys = _list_partial_keys([batch.extras for batch in batches])
    extra_keys = [key for key in batches[0].extras if key not in partial_keys]
    return Batch(
        join_arrays([batch.features for batch in filled], first.time_axis - 1, name="features"),
        join_arrays([batch.labels for batch in batches], padding=min(label_padding, *map(get_label_padding, batches))),
        join_arrays([batch.lengths for batch in batches]),
        join_arrays([batch.label_lengths for batch in batches]),
        [name for batch in batches for name in batch.names or ()] or None,
        {key: join_arrays([batch.extras[key] for batch in filled], None, name=key) for key in extra_keys},
        first.time_axis,
        padding_masks={"labels": join_arrays(label_masks, padding=True)} if label_value else {},
        padding_values={"labels": label_value} if label_value else {},
        partial_keys=partial_keys.union(*(batch.partial_keys for batch in batches)),
        has_left_padding=first.has_left_padding,
    )


def _add_omitted_masks(batches: Sequence[Batch]) -> list[Batch]:
    """A microbatch without padding may lack the masks and the lengths that the others have."""
    has_mask = any("attention_mask" in batch.extras for batch in batches)
    has_lengths = any(batch.lengths is not None for batch in batches)
    results = []
    for batch in batches:
        row_count, time = len(batch.features), batch.features.shape[batch.time_axis]
        if has_lengths and batch.lengths is None:
            batch = replace(batch, lengths=np.full(row_count, time))
        if has_mask and batch.lengths is not None and "attention_mask" not in batch.partial_keys:
            mask = (np.arange(time) < batch.lengths[:, None]).astype(np.int64)
            batch = replace(batch, extras={"attention_mask": mask, **batch.extras})
        results.append(batch)
    return results
