"""Losses as sums over batches, and the checks of their layouts and denominators."""
