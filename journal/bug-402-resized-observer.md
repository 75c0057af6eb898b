# Bug 402: a per-channel observer failed without its cause

- **Found by** an independent, model-run check of PyTorch recipes.
- **Symptom.** PyTorch's default quantization-aware training failed with "Trying to resize storage that is not resizable".
- **Cause and fix.** A pass's buffers used NumPy's memory. They now have their own, so the job fails on the changed shape, which no saved
  buffer may have, and names the remedy: call the layer once in the factory.
- **Test.** `test_observer_that_resizes_its_buffers_gets_a_remedy_that_works`.
- **Cost.** None.
