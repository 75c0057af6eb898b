"""Held-out losses and metrics."""
