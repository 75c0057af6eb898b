"""The Slurm script's reaction to its time limit, with small scripts in place of every command."""

import os
import subprocess
from pathlib import Path

SCRIPT_PATH = Path(__file__).parents[2] / "examples" / "slurm" / "train.sbatch"
# The monitor sends the time limit's signal once the script handles it. The second and third status calls fail.
KINETIC = """
if [[ $1 == monitor ]]; then
    until (( 0x$(awk '/SigCgt/ {print $2}' /proc/$PPID/status) >> 9 & 1 )); do sleep 0.1; done
    kill -USR1 $PPID
    exec sleep 100
fi
echo >> calls
count=$(wc -l < calls)
((count == 1 || count > 3)) && echo "{\\"saved_microbatches\\": $count}"
"""


def test_job_is_requeued_although_the_store_pauses_at_the_time_limit(tmp_path):
    for name, text in {"kinetic": KINETIC, "srun": "exec sleep 100", "scontrol": 'echo "$@"'}.items():
        (tmp_path / name).write_text(f"#!/bin/bash\n{text}\n")
        (tmp_path / name).chmod(0o755)
    variables = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "SLURM_JOB_ID": "7", "SLURM_CPUS_PER_TASK": "1"}
    output = subprocess.check_output(["bash", SCRIPT_PATH], cwd=tmp_path, env=os.environ | variables, timeout=90)
    assert output == b"requeue 7\n"
