# Bug 370: evaluations used overwritten statistics in a NumPy array

- **Found by** an independent, model-run check of the fix of bug 360.
- **Symptom.** A healthy run reported a loss of 1.37 instead of 0.29, and exited 1.
- **Cause and fix.** Only tensors were compared. Arrays, NumPy scalars and floats are too now.
- **Test.** `test_reused_model_has_its_first_array_and_no_ordered_cache` and
  `test_evaluation_keeps_a_number_from_a_file_that_native_code_reads`.
- **Cost.** Evaluations reuse a model that holds a timestamp, as 0.3.0 reused every model.
- **Open,** as a part of bug 345 with an `xfail` row: integers and strings are not compared, since ids differ in every model.
