"""Stage numerics, predictors, optimizers and the drift monitor. No I/O."""
