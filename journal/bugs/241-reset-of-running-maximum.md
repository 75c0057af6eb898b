# 241: with replicas, a running maximum that `forward` resets was wrong (fixed for resets by a counter)

- **Found by** a model-run check; [bugs-module-state.md](../bugs-module-state.md) has the first fix and a failed attempt.
- **Symptom.** With two replicas, a maximum that is reset in the job's last step ended at 397 instead of 400.
- **Cause.** The passes after a reset start from the old maximum, which hides their own terms. A reset to a higher value looked like a new maximum. A replica also merged its passes
  from before and after another's reset, which was wrong for sums too.
- **Fix** (`buffers/resets.py`). The dry run finds the counters that a pass reads. For the extrema of such a layer, a pass first runs from a neutral value and sends that term. If its result equals the term,
  a run from a higher value shows whether it was a reset. A term that does not explain the result is discarded, which the failed attempt lacked. Such changes are merged only by the leader.
- **Rejected.** One process for all passes, as for [600](600-no-standbys-with-buffers.md), would leave the other replicas idle. Terms for every extremum would slow each quantization observer.
- **Test.** `test_reset_at_one_replica_divides_the_passes_of_another` and its neighbours in `tests/unit/test_pytorch_buffers.py`. The job above ends at 400.
- **Cost.** Only with replicas, an extremum and a counter that is read: a second forward pass, and two more at a new extremum. A small chain took 13.0 to 14.5 ms a batch instead of 11.1 to 12.7.
- **Open.** A reset that the data selects (xfail), or of only some elements. No replica can know of the first in advance.
