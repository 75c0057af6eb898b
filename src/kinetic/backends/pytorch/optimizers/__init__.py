"""The user's optimizers and schedulers, and their saved state."""
