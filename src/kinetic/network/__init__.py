"""Authenticated connections between processes."""
