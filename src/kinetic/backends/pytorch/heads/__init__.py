"""The predictors of PyTorch stages."""
