"""A replica's forward and backward passes."""
