# Crash loops, hung passes and copied disks

| Problem | Choice | Rejected |
|---|---|---|
| A stage that loads for 16 s and then runs out of memory restarted for ever, under a limit of five crashes a minute. | Five crashes since a batch of that worker was last complete. SIGKILL counts, since the kernel sends it. The case now exits 1 after 94 s. | The stage's saved step: a crash in the backward pass still lets each process save a step, up to K times. The job's progress: it hides a worker that can never start. |
| A hung pass of a stage's only replica stalled the job. | The supervisor watches counters in shared memory, and kills after 40 failure timeouts or 20 times the longest job. Each crash quadruples that, so a long pass finishes in the end. | A timer in the worker does not run while the pass holds the interpreter lock or the control thread. Wall time would kill a worker that SIGSTOP has paused. |
| A copied data directory joined under the same worker id. | A worker asks the address in its id's record who runs there, and registers by compare-and-swap. A running worker exits if its record names another address. | Binding the id to a machine or an inode breaks moved run directories, restored backups and Slurm's changes of node. Any answer from the address is too little, since another worker may have that port. |

An old copy that starts while the original is down cannot be told from a moved disk. It is treated like any disk that has lost files.
