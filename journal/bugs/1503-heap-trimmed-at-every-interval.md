# 1503: a job without reference cycles trimmed its heap at every interval

- **Found by** a model-run tester of the fix of bug 448, which caused it. No release had it.
- **Symptom.** In 30 steps of a Transformer of 19 million parameters, each of two workers had about 640,000 page faults instead of 58,000, and 7.8 s of system time instead of 5.3. That is 8% more processor time.
- **Cause.** Growth trimmed the heap even after three futile collections. The next pass touched those pages again, which counted as new growth.
- **Fix.** After three futile collections, the heap is trimmed only once a collection finds cycles that outlive passes.
- **Result.** 174,000 faults and 5.3 s, beside 64,000 and 5.1 s without the fix of bug 448. A job with a cycle of 4 MiB in each of 2,000 passes peaks at 379 MiB, and at 1,132 without that fix. One run each, on shared cores.
- **Test.** `test_heap_is_trimmed_after_futile_collections_only_once_cycles_appear` in `tests/unit/test_pytorch_garbage.py`.
- **Cost.** Cycles that first appear after those three collections are freed at intervals for one more interval. A job with small cycles in every pass still trims at each one.
