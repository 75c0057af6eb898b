"""Checks the promises against a run's saved step records."""
