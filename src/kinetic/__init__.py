"""Kinetic: a decoupled pipeline trainer for deep models on unreliable clusters."""
