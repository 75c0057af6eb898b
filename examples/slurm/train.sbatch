#!/bin/bash
# Untested: this script has not been run under Slurm.
# Submit it from a shared directory that holds job.toml, after `kinetic credentials credentials`.
# 48 replicas and 2 spares:
#SBATCH --nodes=50
#SBATCH --ntasks-per-node=1
#SBATCH --cpus-per-task=1
#SBATCH --mem=4G
#SBATCH --no-kill
set -euo pipefail

# The data directories must be on node-local disks that outlive the allocation. If the site erases them, continue
# from an exported checkpoint with `kinetic worker --from`, under a new job name in cluster.store.
srun --no-kill --kill-on-bad-exit=0 --wait=0 kinetic worker job.toml --data-dir "/var/tmp/$USER/kinetic-speech" &

until kinetic status job.toml >/dev/null 2>&1; do sleep 5; done
kinetic checkpoint job.toml --final --output final
kinetic audit job.toml
kinetic stop job.toml
wait
