# Bug 6: Flat vectors were matched by position

**Found by** the model-run `reports` and `recipes` checks.

**Symptom.** Replicas that registered their parameters in different orders exchanged weights between layers, a restore
gave each parameter another's moments, and freezing a layer under `average_decay` overwrote the others.

**Cause.** Each process built its flat layout in the order of its own `named_parameters`, and no saved vector recorded
its layout.

**Fix.** The job record keeps each stage's tensor names, shapes, ties and order (`backends/signature.py`). Every process
uses that order, and refuses a factory that returns other tensors. Each version records the layout of its vectors, which
`state_layout.py` rearranges by name, so layers may also be frozen or unfrozen. Sorting the names was rejected, because
every earlier state would have needed conversion.

**Test.** `tests/unit/test_pytorch_state_matching.py`.

**Cost.** New fields in the job record and the tensor `optimizer/layout`. Versions of 0.3.0 have no recorded order, so
their first load still assumes the factory's present one.
