# Bug 411: the Python API failed under `torch.no_grad()`

- **Found by** an independent, model-run check of the clients.
- **Symptom.** `evaluate_checkpoint` refused a job's own loss with StopIteration, as in 0.3.0.
- **Cause and fix.** The dry run inherited the caller's gradient mode. It now leaves `no_grad` and `inference_mode`, as do the building of
  a stage, its forward passes and an evaluation.
- **Test.** `tests/unit/test_pytorch_gradient_mode.py`.
- **Cost.** One more context manager in each forward pass.
