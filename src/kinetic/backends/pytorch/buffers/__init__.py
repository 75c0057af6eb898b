"""The saved tensors that no gradient updates, and how replicas combine their changes."""
