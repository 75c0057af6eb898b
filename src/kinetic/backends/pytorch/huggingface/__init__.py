"""Splits a model of Hugging Face Transformers into stages that each run the model's own `forward`."""
