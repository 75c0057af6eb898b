"""Convert the label text of a manifest to the label arrays of a shard."""

import re
import statistics
import unicodedata
from collections import Counter
from collections.abc import Sequence
from decimal import Decimal
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from kinetic.data.prepare.clips import Clip, LabelType, create_clip_error
from kinetic.data.settings import CLASS_COUNT_MAX
from kinetic.errors import DataError

TokenUnit = Literal["characters", "words"]
BLANK_NAME = "<blank>"
# Toolkits pad the ends of a clip differently, so their frame counts differ by up to this number.
FRAME_COUNT_TOLERANCE = 3
SENTENCE_WORDS_MIN = 3
INFERENCE_CLIPS_MIN = 20  # fewer clips may well have a class each

_INTEGER = re.compile(r"([+-]?[0-9]{1,18})(\.0*)?")
_SCIENTIFIC = re.compile(r"[+-]?[0-9](\.[0-9]{1,20})?[eE]\+[01][0-9]")  # not an id such as 12e3
_MISSING_VALUE = re.compile(r"nan|-?inf|n/?a|<na>|null|(?-i:None)|\\n|[-.?]|#[a-z/0]+[!?]?", re.IGNORECASE)
_MISSING_NAMES = ("NA", "N/A", "#N/A", "<NA>", "NaN", "nan", "None", "NULL", "null", "\\N")  # as programs write them
_FRACTION = re.compile(r"[+-]?[0-9]*[.,][0-9]+([eE][+-]?[0-9]+)?")
# Thai, Lao, Burmese, Khmer, Japanese and Chinese have no spaces, so two of their characters count as a word.
_WORD = re.compile(r"[\u0e00-\u0eff\u1000-\u109f\u1780-\u17ff\u3040-\u9fff]{1,2}|\S+")


def infer_label_type(clips: Sequence[Clip], column: str) -> LabelType:
    """Return the type of the labels in a `column` whose name does not give it. Ambiguous labels are refused."""
    counts = Counter(clip.label for clip in clips)
    is_mostly_unique = 2 * sum(count == 1 for count in counts.values()) > len(clips)
    has_sentences = statistics.median(len(_WORD.findall(label)) for label in counts) >= SENTENCE_WORDS_MIN
    is_numeric = not any(re.search(r"[^-+.,\d\se\[\]]", label) for label in counts)
    if has_sentences and is_mostly_unique and not is_numeric and column != "label":
        return "transcript"
    if (has_sentences and (is_numeric or is_mostly_unique or column != "label")) or (
        is_mostly_unique and len(clips) >= INFERENCE_CLIPS_MIN
    ):
        raise DataError(
            f"{clips[0].source}: {column} has {len(counts)} distinct values in {len(clips)} rows, such as "
            f"{clips[0].label[:60]!r}, which do not look like classes; "
            "set --label-type to transcript, frames, regression or class"
        )
    missing_clip = next((clip for clip in clips if clip.label in _MISSING_NAMES), None)
    if missing_clip and not all(_MISSING_VALUE.fullmatch(label) or _INTEGER.fullmatch(label) for label in counts):
        raise DataError(
            f"{missing_clip.source}: the label {missing_clip.label!r} marks a missing value; correct or remove the "
            "row, or set --label-type class if it is the name of a class"
        )
    return "class"


class LabelEncoder:
    """`class_names` is the sorted vocabulary of all `clips`, or None for regression."""

    def __init__(
        self, clips: Sequence[Clip], label_type: LabelType, token_unit: TokenUnit, *, allows_missing_names: bool = False
    ) -> None:
        self._allows_missing_names = allows_missing_names
        self.label_type = label_type
        self._is_character_unit = label_type == "transcript" and token_unit == "characters"
        self.class_names: list[str] | None = None
        self._class_indices: dict[str, int] = {}
        self._target_count = len(clips[0].label.split())
        if label_type == "regression":
            for clip in clips:
                self.encode_label(clip)
            return
        sources: dict[str, str] = {}
        for clip in reversed(clips):
            sources.update(dict.fromkeys(self._split_label(clip), clip.source))
        names = {text: text if label_type == "transcript" else _normalize_class(text) for text in sources}
        if label_type == "transcript":
            self.class_names = [BLANK_NAME, *sorted(names)]
        else:
            self.class_names = self._sort_classes({names[text]: source for text, source in sources.items()})
        if len(self.class_names) > CLASS_COUNT_MAX:
            raise DataError(f"the labels have {len(self.class_names)} distinct values; the limit is {CLASS_COUNT_MAX}")
        indices = {name: index for index, name in enumerate(self.class_names)}
        self._class_indices = {text: indices[name] for text, name in names.items()}

    def _split_label(self, clip: Clip) -> Sequence[str]:
        if self.label_type == "class":
            return [clip.label]
        if self.label_type == "frames":  # also accepts a list that pandas or Kaldi printed: [1, 2] or [ 1 2 ]
            is_list = clip.label.startswith("[") and clip.label.endswith("]") and "]" not in clip.label[:-1]
            return (clip.label[1:-1] if is_list else clip.label).replace(",", " ").split()
        return clip.label if self._is_character_unit else clip.label.split()

    def _sort_classes(self, sources: dict[str, str]) -> list[str]:
        if not all(map(_INTEGER.fullmatch, sources)):
            _reject_ambiguous_classes(sources, self.label_type, self._allows_missing_names)
            return sorted(sources)
        if self.label_type == "class":
            return sorted(sources, key=int)
        # Integer frame labels are indices from an aligner, which a decoder expects unchanged.
        for name, source in sources.items():
            if not 0 <= int(name) < CLASS_COUNT_MAX:
                raise DataError(f"{source}: frame label {name} is out of range; expected 0 to {CLASS_COUNT_MAX - 1}")
        return [str(index) for index in range(max(map(int, sources), default=0) + 1)]

    def encode_label(self, clip: Clip) -> NDArray[Any]:
        """Return the clip's tokens, frame classes, single class or (1, targets) regression targets."""
        if self.label_type != "regression":
            return np.array([self._class_indices[text] for text in self._split_label(clip)], np.int32)
        try:
            targets = np.array([[float(text) for text in clip.label.split()]], np.float32)
        except ValueError:
            targets = np.empty((1, 0), np.float32)
        if targets.size != self._target_count or not np.isfinite(targets).all():
            raise DataError(f"{clip.source}: the label is {clip.label!r}; expected {self._target_count} finite numbers")
        return targets

    def count_required_frames(self, label: NDArray[Any]) -> int:
        """CTC needs a frame for each token, and a blank frame between two equal tokens."""
        return len(label) + int((label[1:] == label[:-1]).sum()) if self.label_type == "transcript" else 1

    def validate_frame_count(self, clip: Clip, label: NDArray[Any], frame_count: int, hop_ratio: float) -> None:
        """`hop_ratio` is the hop over 10 ms, which is no whole number of samples at 11,025 or 22,050 Hz."""
        difference = min(abs(len(label) - frame_count * ratio) for ratio in (1, hop_ratio))
        if self.label_type == "frames" and (not len(label) or round(difference) > FRAME_COUNT_TOLERANCE):
            raise create_clip_error(clip, f"has {frame_count} frames of 10 ms, but {len(label)} frame labels")
        if frame_count < (required_count := self.count_required_frames(label)):
            raise create_clip_error(
                clip, f"has {frame_count} frames, but CTC needs {required_count} for its transcript"
            )

    def align_label(self, label: NDArray[Any], frame_count: int) -> NDArray[Any]:
        """Return the rows to store: the tokens of a transcript, or else the nearest label for each frame."""
        if self.label_type == "transcript":
            return label
        return label[(2 * np.arange(frame_count) + 1) * len(label) // (2 * frame_count)]


def _normalize_class(text: str) -> str:
    """Spreadsheets and `numpy.savetxt` write the integer 3 as 3.0 or 3e+00, and input methods in full width."""
    number = unicodedata.normalize("NFKC", text)
    number = f"{Decimal(number):f}" if _SCIENTIFIC.fullmatch(number) else number
    return str(int(match[1])) if (match := _INTEGER.fullmatch(number)) else text


def _reject_ambiguous_classes(sources: dict[str, str], label_type: LabelType, allows_missing_names: bool) -> None:
    fractions = [name for name in sources if _FRACTION.fullmatch(name)]
    if fractions and all(_FRACTION.fullmatch(name) or _INTEGER.fullmatch(name) for name in sources):
        raise DataError(
            f"{sources[fractions[0]]}: the label {fractions[0]!r} is not an integer or a name; "
            "for numeric targets set --label-type regression"
        )
    missing_names = [name for name in sources if _MISSING_VALUE.fullmatch(name) and not allows_missing_names]
    if missing_names and all(_MISSING_VALUE.fullmatch(name) or _INTEGER.fullmatch(name) for name in sources):
        raise DataError(
            f"{sources[missing_names[0]]}: the label {missing_names[0]!r} marks a missing value among integer labels; "
            "correct or remove the row" + (", or set --label-type class" if label_type == "class" else "")
        )
    if label_type == "class":  # phone sets such as SAMPA distinguish case
        spellings: dict[str, str] = {}
        for name, source in sources.items():
            if (other := spellings.setdefault(unicodedata.normalize("NFKC", name).casefold(), name)) != name:
                raise DataError(
                    f"{source}: the label {name!r} differs only in case or width from {other!r} at {sources[other]}; "
                    "use one spelling for one class, or different names for two"
                )
