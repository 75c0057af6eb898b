# The PyTorch adapter

The problem: run a user's modules under a protocol in which many forward passes with different weight versions are
outstanding, any pass may be repeated, and only terms that the leader accepts may count.

All timings are from 4 cores of a machine whose load average was 30 to 85 on 32 cores, so only ratios of interleaved runs
mean much.

## Weight versions

Options, of which only the last was built:

- A copy of the module for each version: memory grows with the delay.
- `torch.func.functional_call`: swaps attributes, so a module that keeps its parameters in a list, or recomputes through
  `torch.utils.checkpoint` during the backward pass, would read the wrong weights.
- One module whose parameters are views of a flat buffer, overwritten through NumPy before each pass. Autograd's version
  counters do not see the write, so a retained graph stays valid if its own version is loaded again before it is
  differentiated. The flat buffer is also what `TermAccumulator` and `FlatOptimizer` take, so the rule exists once.

The last has a hazard: `self.weight.data = ...` in `forward` detaches the parameter from the buffer, and the replica would
train on constant weights. Each load now checks the addresses, and the dry run refuses a `forward` that changes values.

## Stash

CPU time of one microbatch through all 4 stages of the Conformer example, the variants interleaved, in ms:

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Recompute the graph; two backward passes for the feedback | 138 | 170 | 131 |
| Retain the graph; two passes (inputs with g, weights with g - s) | 114 | 141 | 107 |
| Retain the graph and weight_gradient(s); one pass | 106 | 130 | 98 |

Retaining gains 17%, and the single pass 8% more. A retained graph takes 5 MB for each stage and microbatch here, so a
backlogged replica uses the first variant. Timing the variants in separate processes gave nothing usable: 85 to 123 ms in
no consistent order.

The single pass broke the test that compares retained with recomputed training. The cause was the bias before a BatchNorm:
its gradient is zero, and Adam scaled the differing rounding errors up to full steps. The test now uses SGD at the same
tolerance, and another checks that update and feedback terms sum to the true gradient in both variants.

## Cost against NumPy

Forward and backward pass of a middle stage of the dense chain, median in microseconds, before the single pass and with
gradient matching on:

| Rule | Rows x width | NumPy | PyTorch | PyTorch, recomputing |
|---|---|---|---|---|
| synthetic | 64 x 64 | 616 | 1,760 | 2,102 |
| synthetic | 512 x 64 | 2,122 | 4,090 | 4,936 |
| synthetic | 512 x 256 | 17,201 | 32,235 | 37,287 |
| delayed | 64 x 64 | 178 | 694 | 876 |
| delayed | 512 x 64 | 943 | 1,731 | 2,080 |
| delayed | 512 x 256 | 7,845 | 12,578 | 16,853 |

At 512 x 64, autograd and PyTorch's kernels took about half of the profile, the NumPy head a quarter, and seeding 3%. End to
end the adapter has 45 to 52% of NumPy's goodput at the same loss (docs/own-model.md). `torch.compile` was not tried. The
dense chain's transport penalty is not applied, because it assumes a residual stage; its effect at long delays on PyTorch
stages is unmeasured.

## Buffers

Summing each pass's change of the running statistics overshoots once passes x momentum exceeds 1, and it is relative to a
stale version. So a replica reports the batch statistics themselves, and the leader applies n of them with the rate
1 - (1 - momentum)^n. Frozen parameters and unchanged buffers are not sent with each version; a digest shows that the
replica's factory made the same ones.

BatchNorm raises on a batch of one frame, and no frame may be dropped, so such a last microbatch would fail the job on
every resume. It now uses the running statistics.

## Weights behind a second output

The leader adds the bias only where the update term is nonzero. Weights that reach only a skip connection had a zero
synthetic gradient, so they never moved. Those outputs now get a synthetic gradient of 1e-10; the test for it fails with 0.

A test that expected a positive agreement after 50 steps of a toy task was a wrong guess (-0.06 while the loss fell). Exact
comparisons of the synthetic gradient replaced it.

## CTC and the learning rule

Character error rate in percent of the Conformer example, 795 steps, a delay of 2 to 3 steps, seeds 0, 1 and 2:

| Rule | Commit | Error rate |
|---|---|---|
| backprop | 5b6f4dd | 0.50, 1.17, 0.75 |
| backprop | 568b5f2 | 0.42, 1.25, 1.17 |
| synthetic: bias averaged over twice the delay, gradient matching | 5b6f4dd | 1.00, 1.75, 1.33 |
| synthetic: bias averaged over at least 100 steps, no matching, beta2 0.999 | 568b5f2 | 8.58, 3.33, 12.92 |
| synthetic: also equal initial heads and a bias weight of 1 | af36dc2 | 2.67, 2.25, 1.25; seed 2 again: 0.58 |
| the same without the minimum of 100 steps | af36dc2, patched | 0.92, 0.75, 1.08 |

The first suspect, damping by the drift monitor, was wrong: the damping was 1 at the end of those runs. The built-in head
sees single frames and is a poor model of CTC (agreement 0.09 to 0.24), so the stages depend on the bias, and its lag of 100 steps
is an eighth of this job. A head with
context was not tried. The last row ran two jobs at a time, as did the repeat of seed 2.

## Not tested

No GPU was available, so `tests/unit/test_pytorch_cuda.py` has never run.
