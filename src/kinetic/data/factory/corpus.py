"""What a data factory returns."""

from collections.abc import Callable, Sequence
from dataclasses import KW_ONLY, dataclass
from typing import Any


@dataclass(frozen=True)
class Corpus:
    """The training and held-out examples of a job.

    Attributes:
        train: A map-style `torch.utils.data.Dataset` or any other sequence, a Lhotse `CutSet`, a Hugging Face
            `Dataset`, `WebDatasetShards` or `SharShards`.
        validation: The held-out examples, of the same kind.
        collate: Turns a list of examples, or a `CutSet`, into `(features, labels[, lengths[, label_lengths]])`, a dict
            with those keys, or the dict of a Hugging Face collator or of Lhotse's `K2SpeechRecognitionDataset`.
            The default pads examples that are `(features, label)` pairs or dicts, or the filter banks of cuts.
        validation_collate: Replaces `collate` for held-out examples, to leave out augmentation.
        tokenizer: Encodes labels that are text: a SentencePiece, `tokenizers` or `transformers` tokenizer, or any
            object with `encode(text)` and `len()`. Id 0 is the blank of the built-in CTC loss.
        class_count: The number of classes, or of tokens including the blank. The default comes from `tokenizer`, or
            else from a pass over the training labels.
        durations: The seconds of each training example, for bucketing. A `CutSet` and a Hugging Face `duration` column
            provide them. Without `durations` or `lengths`, each machine measures the examples once.
        lengths: The alternative to `durations`: the frames or tokens of each training example.
    """

    train: Any
    validation: Any
    _: KW_ONLY
    collate: Callable[[Any], Any] | None = None
    validation_collate: Callable[[Any], Any] | None = None
    tokenizer: Any = None
    class_count: int | None = None
    durations: Sequence[float] | None = None
    lengths: Sequence[int] | None = None
