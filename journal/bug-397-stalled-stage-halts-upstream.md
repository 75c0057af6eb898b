# Bug 397: a stalled stage stopped the earlier ones at the window

**Found by.** An independent, model-run test of the core.

**Symptom.** During one 25 s optimizer step, or one pass that held the interpreter lock, the previous stage made 3 or 4 steps with K = 1,000.

**Cause.** A leader's lag ignored a running step. A process without the interpreter lock keeps its links open, but cannot announce lag.

**Fix.** A delay is a stall after a failure timeout plus twice the stage's usual time for a step. A leader lags while its step is stalled. A sender opens
its window while the next stage's heartbeat in the store is stalled, if it has also had no message from that stage for a failure timeout.

**Test.** `tests/simulation/test_stalled_stage.py`; its six stalls fail without the fix. Passes and steps that are always long are still no lag.

**Cost.** `Sync` has a new field. A stage's first step has nothing to be compared with, and is never a stall.
