# The baseline commit

`fb657eb57d50ab90773f0a3f5ee9226ab7cbeb66` is the first complete version: the whole data path, `train`, `status`, `audit`,
checkpoints and the benchmark's trial. Later versions are timed against it.
