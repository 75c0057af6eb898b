"""Count the clips that `prepare` skips. A few are damage; many mean that the corpus is being misread."""

from typing import NoReturn

from kinetic.errors import DataError

REPORT_NAME = "skipped_clips.txt"
LISTED_MESSAGES_MAX = 10
SMALL_CORPUS_LIMIT = 10


class InvalidClips:
    def __init__(self, messages: list[str], clip_count: int, limit: int | None) -> None:
        """The default `limit` is 1% of `clip_count`, or up to 10 clips if that is less than half of them."""
        self.messages, self._clip_count = messages, clip_count
        default_limit = max(clip_count // 100, min(SMALL_CORPUS_LIMIT, (clip_count - 1) // 2))
        self._limit = default_limit if limit is None else limit

    def enforce_limit(self) -> None:
        if len(self.messages) > self._limit:
            self.raise_error(
                f"at least {len(self.messages)} of {self._clip_count} clips are invalid, and at most {self._limit} "
                "may be skipped; correct them, or raise --invalid-clips-max"
            )

    def raise_error(self, cause: str) -> NoReturn:
        raise DataError(f"{format_messages(self.messages)}\n{cause}")


def format_messages(messages: list[str]) -> str:
    remaining_count = len(messages) - LISTED_MESSAGES_MAX
    return "\n".join(
        messages[:LISTED_MESSAGES_MAX] + ([f"and {remaining_count:,} more"] if remaining_count > 0 else [])
    )
