"""Held-out metrics: the built-in ones and the user's."""

import inspect
import re
from collections.abc import Callable, Sequence
from functools import cache
from typing import Any

from rapidfuzz.distance import Levenshtein
from torch import Tensor

from kinetic.backends.pytorch.building.factory import report_user_errors
from kinetic.backends.pytorch.evaluation.user_metrics import check_result, create_user_metrics
from kinetic.backends.pytorch.losses.ctc import (
    CtcRecorder,
    decode_greedily,
    find_token_offset,
    list_targets,
    list_transcripts,
    list_unalignable_clips,
)
from kinetic.backends.pytorch.losses.denominators import count_rows
from kinetic.backends.pytorch.losses.reference_rows import DenominatorMeter
from kinetic.backends.pytorch.losses.sums import Loss
from kinetic.backends.pytorch.passes.boundary import Targets
from kinetic.backends.pytorch.passes.frames import arrange_frames
from kinetic.backends.pytorch.pipeline import Pipeline, TokenDecoder
from kinetic.backends.pytorch.validation.profile import Denominator
from kinetic.interfaces import Batch, Dataset
from kinetic.learning.predictions import PredictionSummary

_SPACE_TOKEN = re.compile(r"[<\[](space|spc|sp)[>\]]", re.IGNORECASE)
_SPECIAL_TOKEN = re.compile(r"<.+>|\[.+\]")
_SYMBOL = re.compile(r"[\W_]")
_WORD_SEPARATORS = (" ", "Ġ", "</w>", "|")  # of plain text and SentencePiece, byte-level BPE, BPE and wav2vec 2.0
Totals = dict[str, tuple[float, float]]  # the sum and the count of each metric


class MetricTotals:
    """The metrics of some batches."""

    def __init__(
        self,
        pipeline: Pipeline,
        loss: Loss,
        meter: DenominatorMeter,
        dataset: Dataset,
        predictions: PredictionSummary | None = None,
    ) -> None:
        self._loss, self._meter = loss, meter
        self._user_metrics = create_user_metrics(pipeline, loss, getattr(dataset, "label_padding", 0))
        shape = loss.profile.output_shape
        self._has_class_scores = loss.kind == "cross_entropy" and len(shape) == 1 and shape[0] >= dataset.class_count
        if any(parameter.ndim > 1 for parameter in loss.module.parameters()):
            self._has_class_scores = False  # the loss is the classifier, as in a margin loss or a CRF
        if loss.takes_batch or ("lengths" in loss.signature.parameters and loss.profile.frame_axes[-1]):
            self._has_class_scores = False  # a loss of padded clips aligns them itself, and may shift them
        self._has_token_texts = bool(pipeline.decode_tokens or getattr(dataset, "tokens", None))
        self._get_decoder = cache(lambda blank_id: pipeline.decode_tokens or _create_decoder(dataset, blank_id))
        self._totals: Totals = {}
        self._unalignable_count, self._predictions = 0, predictions

    def add_batch(self, outputs: Sequence[Tensor], targets: Targets, batch: Batch | None = None) -> None:
        loss, recorder, is_transcript = self._loss, CtcRecorder(), self._loss.kind == "ctc"
        unit: Denominator = "labels" if is_transcript or loss.profile.frame_axes[-1] else "clips"
        label_count = 1 if loss.takes_batch else count_rows(unit, targets, is_transcript=is_transcript)
        if not label_count:
            return
        # A loss may modify its input, as one that subtracts a margin does.
        loss_sum, loss_count = self._meter.compute_sum([item.clone() for item in outputs], targets, recorder)
        results: Totals = {"loss": (loss_sum.item(), loss_count or targets.label_count)}
        if self._predictions:
            mean_loss = results["loss"][0] / results["loss"][1]
            self._add_predictions(self._predictions, outputs, targets, recorder.calls, batch=batch, mean_loss=mean_loss)
        if self._has_class_scores:
            results |= self._count_correct_labels(outputs, targets)
        if (is_transcript or loss.takes_batch) and len(recorder.calls) == 1:
            results |= self._count_transcript_errors(recorder.calls[0], targets)
        for metric in self._user_metrics:
            with report_user_errors(f"Pipeline.metrics[{metric.name!r}]"):
                metric.add_batch(outputs, targets, label_count)
        if loss.profile.uses_ctc:
            lengths = loss.create_arguments(loss.signature, outputs, targets).lengths
            self._unalignable_count += len(list_unalignable_clips(targets.labels, *lengths))
        for name, (total, count) in results.items():
            previous_total, previous_count = self._totals.get(name, (0.0, 0.0))
            self._totals[name] = previous_total + total, previous_count + count

    def check_results(self) -> None:
        for metric in self._user_metrics:
            with report_user_errors(f"Pipeline.metrics[{metric.name!r}]"):
                check_result(metric)

    def compute_means(self) -> dict[str, float]:
        """Return no metric if the batches had no labels."""
        if not self._totals:
            return {}
        means = {name: total / (count or 1) for name, (total, count) in self._totals.items()}
        for metric in self._user_metrics:
            with report_user_errors(f"Pipeline.metrics[{metric.name!r}]"):
                means |= metric.compute_values()
        return means | ({"unalignable_clips": self._unalignable_count} if self._unalignable_count else {})

    def _add_predictions(
        self,
        predictions: PredictionSummary,
        outputs: Sequence[Tensor],
        targets: Targets,
        ctc_calls: list[dict[str, Any]],
        *,
        batch: Batch | None,
        mean_loss: float,
    ) -> None:
        arguments = self._loss.create_arguments(self._loss.signature, outputs, targets)
        rows = arguments.outputs
        if arguments.clip_axis is not None and (axes := self._loss.profile.frame_axes[-1]):
            rows = arrange_frames(outputs[0], axes, targets).flatten(0, 1)
        predictions.add_outputs(rows.float().numpy(force=True), arguments.labels.numpy(force=True))
        if batch and self._loss.is_built_in_value(arguments, mean_loss):
            predictions.baselines.add_batch(batch, arguments.labels.numpy(force=True), mean_loss)
        if (self._loss.kind == "ctc" or self._loss.takes_batch) and all(
            call["log_probs"].ndim == 3 for call in ctc_calls
        ):
            for index, call in enumerate(ctc_calls):
                predictions.add_transcripts(index, zip(decode_greedily(call), list_targets(call), strict=True))

    def _count_correct_labels(self, outputs: Sequence[Tensor], targets: Targets) -> Totals:
        arguments = self._loss.create_arguments(inspect.Signature(), outputs, targets)
        is_correct = (arguments.outputs.argmax(-1) == arguments.labels)[self._loss.find_scored_labels(arguments.labels)]
        return {"accuracy": (int(is_correct.sum()), len(is_correct))}

    def _count_transcript_errors(self, ctc_call: dict[str, Any], targets: Targets) -> Totals:
        """Count the edits from the greedy CTC output to each target of the call, in tokens and in words."""
        if ctc_call["log_probs"].shape[1:-1] != (len(targets.labels),):
            return {}
        references = list_targets(ctc_call)
        pairs: dict[str, list[tuple[list[Any], list[Any]]]] = {
            "error_rate": list(zip(decode_greedily(ctc_call), references, strict=True))
        }
        transcripts = list_transcripts(targets) if self._has_token_texts else None
        offset = find_token_offset(references, transcripts) if transcripts else None
        if offset is None:  # the ids of the call have no texts
            self._has_token_texts = False
            self._totals.pop("word_error_rate", None)
        elif decode := self._get_decoder(ctc_call["blank"] + offset):
            with report_user_errors("Pipeline.decode_tokens"):
                pairs["word_error_rate"] = [
                    (
                        decode([token + offset for token in hypothesis]).split(),
                        decode([token + offset for token in reference]).split(),
                    )
                    for hypothesis, reference in pairs["error_rate"]
                ]
        return {
            name: (sum(Levenshtein.distance(*pair) for pair in items), sum(len(reference) for _, reference in items))
            for name, items in pairs.items()
        }


def _list_ordinary_tokens(texts: list[str], blank_id: int) -> dict[int, str]:
    return {index: text for index, text in enumerate(texts) if index != blank_id and not _SPECIAL_TOKEN.fullmatch(text)}


def _has_marked_pieces(texts: list[str], blank_id: int, encode_text: Callable[[str], list[int]]) -> bool:
    """Return whether a word is encoded to a token with a symbol that the word lacks, as `_the` or `+ing` has."""
    ordinary = _list_ordinary_tokens(texts, blank_id)
    marked_ids = {index for index, text in ordinary.items() if _SYMBOL.search(text)} - set(encode_text("\U0010fffd"))
    words = (_SYMBOL.sub("", ordinary[index]) for index in marked_ids)
    return any(marked_ids.intersection(encode_text(word) + encode_text(2 * word)) for word in words)


def _create_decoder(dataset: Dataset, blank_id: int) -> TokenDecoder | None:
    """Return a decoder for characters, for subwords with a word separator or a continuation mark, or for words."""
    tokens, token_unit, encode_text = (getattr(dataset, name, None) for name in ("tokens", "token_unit", "encode_text"))
    if not tokens:
        return None
    texts = [" " if _SPACE_TOKEN.fullmatch(text) else text.replace("▁", " ") for text in tokens]
    ordinary = list(_list_ordinary_tokens(texts, blank_id).values())
    has_characters = all(len(text) == 1 for text in ordinary)
    is_digits = token_unit is None and "".join(ordinary).isdecimal()
    separator = next((item for item in _WORD_SEPARATORS if any(item in text for text in ordinary)), None)
    if separator in (None, "|") and any(text.endswith("@@") and text.strip("@") for text in ordinary):  # subword-nmt
        texts = [text[:-2] if text.endswith("@@") else f"{text} " for text in texts]
    elif separator in (None, "|") and any(text.startswith("##") and text.strip("#") for text in ordinary):  # WordPiece
        texts = [text[2:] if text.startswith("##") else f" {text}" for text in texts]
    elif separator or (has_characters and not is_digits and (token_unit != "words" or "_" in ordinary)):
        texts = [text.replace(separator or "_", " ") for text in texts]
    elif encode_text and _has_marked_pieces(texts, blank_id, encode_text):
        return None
    else:
        texts = [f" {text}" for text in texts]
    # A model may have more outputs than the vocabulary has tokens.
    return lambda ids: "".join(texts[index] if index < len(texts) else "\N{REPLACEMENT CHARACTER}" for index in ids)
