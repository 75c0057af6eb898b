"""Makes text from the user's code and data safe to store and to print."""

import re

_UNSAFE_PATTERN = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f\ud800-\udfff]")


def escape_text(text: str) -> str:
    """Escape control characters except tab and newline, and the surrogates of undecodable file names."""
    return _UNSAFE_PATTERN.sub(lambda match: match[0].encode("unicode_escape").decode(), text)
