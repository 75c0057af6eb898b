"""Compares the default rule with backpropagation on many small tasks. See docs/learning.md."""
