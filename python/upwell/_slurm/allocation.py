"""What Slurm has given this job. The node reads its cores and memory from the environment by itself."""

from __future__ import annotations

import os
import re
import subprocess

from upwell._slurm import LaunchError

_MIB_PER_UNIT = {"M": 1, "G": 1 << 10, "T": 1 << 20}


def machines() -> int:
    if "SLURM_STEP_NUM_NODES" not in os.environ or "SLURMD_NODENAME" not in os.environ:
        raise LaunchError("this runs under srun, as in: srun --nodes 4 --exclusive upwell slurm train.py")
    if os.environ["SLURM_STEP_NUM_TASKS"] != os.environ["SLURM_STEP_NUM_NODES"]:
        raise LaunchError("one node uses all of a machine's cores; give srun --ntasks-per-node 1 and --cpus-per-task")
    return int(os.environ["SLURM_STEP_NUM_NODES"])


def export_memory() -> None:
    """`sbatch` and `salloc` put the job's memory in the environment, but a bare `srun` does not."""
    if "SLURM_MEM_PER_NODE" in os.environ or "SLURM_MEM_PER_CPU" in os.environ:
        return
    try:
        job = subprocess.check_output(["scontrol", "show", "job", os.environ["SLURM_JOB_ID"]], text=True)
    except (OSError, subprocess.CalledProcessError):
        return  # A cgroup may still say.
    if asked := re.search(r"MinMemory(Node|CPU)=([\d.]+)([MGT])", job):
        per, amount, unit = asked.groups()
        os.environ[f"SLURM_MEM_PER_{per.upper()}"] = str(int(float(amount) * _MIB_PER_UNIT[unit]))


def has_ended(job: int) -> bool:
    """Only if Slurm says so."""
    # The user's own defaults, such as a partition, could hide it.
    variables = {name: value for name, value in os.environ.items() if not name.startswith("SQUEUE_")}
    try:
        command = ["squeue", "--all", "--noheader", f"--jobs={job}"]
        asked = subprocess.run(command, env=variables, capture_output=True, text=True)
    except OSError:
        return False
    return not asked.stdout.strip() if asked.returncode == 0 else "Invalid job id" in asked.stderr
