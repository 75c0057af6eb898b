"""Traces a run of real processes, and recomputes it in one process."""
