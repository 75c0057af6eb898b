# Bug 110: the Slurm example was not requeued while etcd paused

- **Found by** the model-run `operator` check (`slurm_requeue_lost`).
- **Symptom.** The script exited 1 at the time limit, and the job ended.
- **Cause.** It called `kinetic status` once, under `set -e`.
- **Fix.** It retries for 240 s, and requeues if there is still no answer.
- **Test.** `tests/unit/test_slurm_requeue.py`.
- **Cost.** A lasting outage of etcd uses one more allocation.
