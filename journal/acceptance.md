# Acceptance: real speech, end to end

Checked through the command line at commit 39e0b73 by a model that had not written the system, on one 32-core machine.
Each run was made once. Runs of the same settings differ, so the gaps among the three `synthetic` rows may be noise.

```sh
python examples/spoken_digits/write_manifests.py fsdd/recordings manifests
kinetic prepare manifests/frames.jsonl --output digits --augmented-copies 24   # 8 s; 2,836,466 frames, 12,326 held out
kinetic train --run-dir RUN --set data.path=digits --set model.stages=48 --set cluster.replicas=2 \
    --set training.total_frames=1500000
kinetic evaluate RUN/checkpoints/final; kinetic audit RUN
```

## 48 stages x 2 replicas

Target: a held-out loss within 10% of `backprop` on the same frames and step size (512 frames). **Met.**

| Run | Held-out loss | Over `backprop` | Accuracy | Peak staleness | Audit violations | Wall time |
|---|---|---|---|---|---|---|
| `rule = "backprop"` | 0.760 | | 0.751 | 0 | 0 | 398 s |
| Defaults | 0.781 | 2.7% | 0.745 | 329 | 0 | 61 s |
| SIGKILL of stage 16's leader at 30%, and of stage 32's follower at 55% | 0.794 | 4.5% | 0.740 | 374 | 0 | 74 s |
| SIGKILL of the launcher and its 98 descendants at 45%; the same command again | 0.801 | 5.3% | 0.737 | 355 | 0 | 75 s |

The `backprop` run shared the machine with the other three and with tests, so the wall times are not a benchmark. No
process survived the kill of the whole process group.

## 48 stages x 20 replicas

The same data, one epoch, `training.microbatches_per_step=200`, defaults otherwise. It finished in 68 s (about 900
microbatches a second once started), with no audit violation. Its 222 steps reach a held-out loss of 1.559. The automatic
buffer was 9 MiB, and stages 0 and 1 were paused on it for most of the run.

A second run, on the generator, was stopped after 80 s at about 1,040 microbatches a second, with no audit violation.

Target: under 80 MiB a process. **Met by every worker on the generator. Missed by stage 0's 20 replicas on real shards,
and by the launcher.** From `/proc/PID/status` of all 962 processes, every 8 s, in MiB:

| | Real speech | Generator |
|---|---|---|
| Median RSS | 54 | 49 |
| Largest worker (stage 0) | 644: 56 anonymous, 588 file-backed | 66 |
| Workers over 80 MiB | 20 | 0 |
| Launcher's peak | 157 | 107 |

Stage 0 memory-maps the 572 MiB of shards. Those pages are shared and reclaimable, but RSS counts them in each process
that touches them. The whole machine used 20 to 21 GiB, about 22 MiB a process.
