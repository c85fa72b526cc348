"""What Slurm has given this job. The node reads its cores and memory from the environment by itself."""

from __future__ import annotations

import os
import re
import subprocess
import sys

from upwell._commands.slurm import LaunchError

_MIB_PER_UNIT = {"M": 1, "G": 1 << 10, "T": 1 << 20}


def machines() -> int:
    if "SLURM_STEP_NUM_NODES" not in os.environ or "SLURMD_NODENAME" not in os.environ:
        raise LaunchError("this runs under srun, as in: srun --nodes 4 --exclusive upwell slurm train.py")
    if os.environ["SLURM_STEP_NUM_TASKS"] != os.environ["SLURM_STEP_NUM_NODES"]:
        raise LaunchError("one node uses all of a machine's cores; give srun --ntasks-per-node 1 and --cpus-per-task")
    return int(os.environ["SLURM_STEP_NUM_NODES"])


def own_job() -> str:
    """The last member of an array has the array's own number, which to Slurm's commands means every member."""
    if (array := os.environ.get("SLURM_ARRAY_JOB_ID")) and (member := os.environ.get("SLURM_ARRAY_TASK_ID")):
        return f"{array}_{member}"
    return os.environ["SLURM_JOB_ID"]


def export_cores() -> None:
    """Inside a job, `srun --exclusive` means one core for each task. One that asks for no number gets the job's."""
    if "SLURM_CPUS_PER_TASK" in os.environ or not (cores := _cores_of_job()):
        return
    os.environ["SLURM_CPUS_ON_NODE"] = str(cores)
    if (allowed := len(os.sched_getaffinity(0))) < min(cores, os.cpu_count() or cores):
        advice = f"upwell: Slurm holds this step to {allowed} of the job's {cores} cores."
        print(advice, "Inside a job, give --exclusive to sbatch and not to srun.", file=sys.stderr)


def _cores_of_job() -> int:
    """On this machine. They are listed as in `8(x2),4`."""
    groups = re.findall(r"(\d+)(?:\(x(\d+)\))?", os.environ.get("SLURM_JOB_CPUS_PER_NODE", ""))
    counts = [int(cores) for cores, repeats in groups for _ in range(int(repeats or 1))]
    return counts[int(os.environ["SLURM_PROCID"])] if len(counts) == machines() else min(counts, default=0)


def export_memory(part: int | None) -> None:
    """`sbatch` and `salloc` put the job's memory in the environment, but a bare `srun` does not."""
    suffix = "" if part is None else f"_HET_GROUP_{part}"
    if any(f"SLURM_MEM_PER_{each}{suffix}" in os.environ for each in ("NODE", "CPU", "GPU")):
        return
    try:
        shown = subprocess.check_output(["scontrol", "show", "job", own_job()], text=True)
    except (OSError, subprocess.CalledProcessError):
        return  # A cgroup may still say.
    parts = re.split(r"(?m)^(?=JobId=)", shown)
    job = shown if part is None else next((it for it in parts if re.search(rf"\bHetJobOffset={part}\b", it)), "")
    if asked := re.search(r"MemPerTres=(?:gres[:/])?gpu[:=](\d+)", job):
        os.environ[f"SLURM_MEM_PER_GPU{suffix}"] = asked[1]
    elif asked := re.search(r"MinMemory(Node|CPU)=([\d.]+)([MGT])", job):
        per, amount, unit = asked.groups()
        os.environ[f"SLURM_MEM_PER_{per.upper()}{suffix}"] = str(int(float(amount) * _MIB_PER_UNIT[unit]))


def has_ended(job: int) -> bool:
    """Only if Slurm says so."""
    asked = ask("squeue", "--all", "--noheader", f"--jobs={job}")
    return not asked.stdout.strip() if asked.returncode == 0 else "Invalid job id" in asked.stderr


def ask(*command: str) -> subprocess.CompletedProcess[str]:
    # The user's own defaults, such as a partition, could hide a job.
    variables = {name: value for name, value in os.environ.items() if not name.startswith("SQUEUE_")}
    try:
        return subprocess.run(command, env=variables, capture_output=True, text=True)
    except OSError as error:
        return subprocess.CompletedProcess(command, 1, "", str(error))
