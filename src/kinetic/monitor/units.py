"""Formats quantities for display."""

from collections.abc import Mapping


def format_bytes(byte_count: float) -> str:
    exponent = min(4, max(0, int(byte_count).bit_length() - 1) // 10)
    return f"{byte_count / 1024**exponent:.4g}{('B', 'KiB', 'MiB', 'GiB', 'TiB')[exponent]}"


def format_duration(seconds: float) -> str:
    minutes, whole_seconds = divmod(round(seconds), 60)
    hours, minutes = divmod(minutes, 60)
    return f"{hours}:{minutes:02d}:{whole_seconds:02d}" if hours else f"{minutes}:{whole_seconds:02d}"


def format_metrics(metrics: Mapping[str, float]) -> str:
    return ", ".join(f"{name.replace('_', ' ')} {value:.4f}" for name, value in metrics.items())
