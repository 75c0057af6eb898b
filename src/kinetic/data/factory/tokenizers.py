"""One interface for the tokenizers of SentencePiece, `tokenizers` and `transformers`."""

import inspect
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from kinetic.errors import ConfigError


def _is_word_piece(tokens: list[str]) -> bool:
    """Either mark can also be text: `##` is a Markdown heading, and U+0120 is a Maltese letter."""
    pieces = [token[2:] for token in tokens if token.startswith("##") and token.strip("#")]
    if separator_count := sum(any(mark in token for mark in ("\u0120", "\u2581", "</w>")) for token in tokens):
        # Byte-level BPE writes white space and control characters as U+0100 to U+0120.
        pieces = [piece for piece in pieces if piece.isalnum() and not "\u0100" <= piece[0] <= "\u0120"]
    return len(pieces) > separator_count


def has_continuation_mark(tokens: list[str]) -> bool:
    """Release 0.3.0 took this for WordPiece, and the fingerprints of its runs cover the resulting texts."""
    return any(token.startswith("##") and token.strip("#") for token in tokens)


class Tokenizer:
    def __init__(self, tokenizer: Any) -> None:
        get_size = getattr(tokenizer, "__len__", None) or getattr(tokenizer, "get_vocab_size", None)
        if isinstance(tokenizer, str) or get_size is None or not hasattr(tokenizer, "encode"):
            raise ConfigError(f"Corpus.tokenizer needs encode(text) and len(); its type is {type(tokenizer).__name__}")
        self._tokenizer, self.token_count = tokenizer, int(get_size())
        # CTC targets have no markers for the start and the end of a sentence.
        has_markers = "add_special_tokens" in inspect.signature(tokenizer.encode).parameters
        self._options = {"add_special_tokens": False} if has_markers else {}

    def encode_text(self, text: str) -> list[int]:
        encoding = self._tokenizer.encode(text, **self._options)
        return [int(token_id) for token_id in getattr(encoding, "ids", encoding)]

    def list_tokens(self, is_word_piece: Callable[[list[str]], bool] = _is_word_piece) -> list[str] | None:
        """Return the text of each id, in which a space or U+2581 separates words, if the tokenizer has it."""
        for name in ("id_to_piece", "id_to_token", "convert_ids_to_tokens", "__getitem__"):
            if get_token := getattr(self._tokenizer, name, None):
                tokens = [str(get_token(token_id)) for token_id in range(self.token_count)]
                if is_word_piece(tokens):
                    return [token[2:] if token.startswith("##") else f" {token}" for token in tokens]
                return [token.replace("\u0120", " ").replace("</w>", " ") for token in tokens]  # byte-level, and BPE
        return None

    def _encode_inner_space(self) -> list[int]:
        """A tokenizer that splits its text into words encodes a space only between two of them."""
        letter = next(token for token in (self.list_tokens() or [])[1:] if len(token) == 1 and token.isalpha())
        first, *space_ids, last = self.encode_text(f"{letter} {letter}")
        return space_ids if self.encode_text(2 * letter) == [first, last] else []

    def find_space_id(self) -> int | None:
        """Return the id of a token that stands for a space under another name, such as `|`."""
        try:
            space_ids = self.encode_text(" ") or self._encode_inner_space()
        except Exception:  # the user's tokenizer may raise anything for text outside its vocabulary
            return None
        with suppress(Exception):
            if space_ids == self.encode_text("\U0010fffd"):  # both are the unknown token
                return None
        return space_ids[0] if len(space_ids) == 1 else None
