"""Derives a run's status from the store."""
