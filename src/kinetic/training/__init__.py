"""The client's training loop: held-out evaluation, checkpoint selection, early stopping and the run's result."""
