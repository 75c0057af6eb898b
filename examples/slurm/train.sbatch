#!/bin/bash
# Submit from a directory on a shared file system that holds job.toml, after `kinetic credentials credentials`.
# The job continues across allocations until it is complete. Its result is output/checkpoints/final.
#
# 48 replicas and 2 spares. The first node also runs the monitor.
#SBATCH --nodes=50
#SBATCH --ntasks-per-node=1
#SBATCH --cpus-per-task=2
#SBATCH --mem=4G
#SBATCH --time=24:00:00
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
#SBATCH --signal=B:USR1@300
set -euo pipefail

get_status_field() {
    kinetic status job.toml --json | python3 -c 'import json, sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"
}

# An allocation that saved nothing would be followed by another such allocation, without end.
requeue_job() {
    deadline=$((SECONDS + 240))  # If etcd does not answer by then, the next allocation finds out whether it can train.
    until saved_count=$(get_status_field saved_microbatches 2>/dev/null) || ((SECONDS > deadline)); do
        sleep 1
    done
    if [[ -z $saved_count ]] || ((saved_count > initial_count)); then
        scontrol requeue "$SLURM_JOB_ID"
        exit 0
    fi
    echo "Not requeued: this allocation saved no microbatch." >&2
    kinetic status job.toml >&2
    exit 1
}

if [[ -e output/complete ]]; then
    echo "The job is already complete."
    exit 0
fi

# Without control groups, Slurm does not end an orphaned monitor, which would keep the output directory locked.
trap 'jobs -p | xargs --no-run-if-empty kill 2>/dev/null || true; wait' EXIT

# The next allocation may have other nodes, so the data directories are shared and belong to ranks.
# A node's zone is its feature zone-NAME, if it has one.
srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpus-per-task="$SLURM_CPUS_PER_TASK" \
    bash -c 'export KINETIC_ZONE=$(sinfo -h -n "$SLURMD_NODENAME" -o %f | grep -o -m 1 "zone-[^,]*")
             exec kinetic worker job.toml --data-dir "workers/$SLURM_PROCID"' &
workers_pid=$!
until initial_count=$(get_status_field saved_microbatches 2>/dev/null); do
    kill -0 "$workers_pid" 2>/dev/null || exit 1
    sleep 1
done

# The monitor takes the periodic checkpoints and the final one. It exits with an error if the job fails or is stopped.
kinetic monitor job.toml --output output &
monitor_pid=$!
trap requeue_job USR1
# An error of the workers or the monitor ends the allocation. If the job has failed, the monitor first names the last
# healthy checkpoint. If it is stopped, `srun` reports any earlier node failure, so the monitor decides the result.
wait -n || [[ $(get_status_field state) =~ ^(failed|stopped)$ ]]
wait "$monitor_pid"
touch output/complete

trap '' USR1
exit_code=0
if [[ -e output/checkpoints/final ]]; then  # After early stopping, no worker is left to serve the audit.
    kinetic audit job.toml || exit_code=$?
fi
kinetic stop job.toml
wait
exit "$exit_code"
