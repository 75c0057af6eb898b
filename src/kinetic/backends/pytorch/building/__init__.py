"""Builds stages from the user's factory."""
