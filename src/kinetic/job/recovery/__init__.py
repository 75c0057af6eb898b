"""Connects the recovery procedure to a cluster's workers, to a run directory and to the operator."""
