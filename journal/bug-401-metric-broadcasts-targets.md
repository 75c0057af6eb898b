# Bug 401: a metric in NumPy or with `&` broadcast its targets

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** A mean absolute error was 0.805 instead of 0.155, and a recall 54.4.
- **Cause:** The guard that selects the targets' shape saw only PyTorch's arithmetic and comparisons, and nothing if the first
  microbatch had one row.
- **Fix:** It also sees the logical operators. For any library, the metric is first called on 11 rows with their targets in two
  orders. A result that broadcasts does not depend on the order, so the shape with which it does is preferred.
- **Test:** `tests/unit/test_pytorch_target_axis.py`
- **Cost:** With one float target a row, a start calls each metric 2 to 36 more times.
