# Bug O7077: fixed.
"""A job of `sbatch --requeue` runs `upwell slurm --resume`, in a partition with `PreemptMode=REQUEUE` and a
`GraceTime`. It is preempted. It takes one ordinary fault. The data is safe. Seen, on Slurm 22.05: the job is FAILED,
with no restart. Right: it is PENDING again. The control's partition has no `GraceTime`.
"""

from tools.lab_software import *


def state():
    fields = dict(it.split("=", 1) for it in said("scontrol", "show", "job", 1).split() if "=" in it)
    return fields["JobState"], fields["Restarts"]


def main():
    real_slurm(cpus=2, grace_s=0 if CONTROL else 20)
    write("train.py", "import pathlib, time\npathlib.Path('begun').touch()\ntime.sleep(200)\n")
    write("train.sh", f"#!/bin/sh\nsrun {UPWELL} slurm --resume run train.py\n")
    said("sbatch", "--requeue", "--cpus-per-task=2", "train.sh")
    assert wait_until(Path("begun").exists, 100)
    said("sbatch", "--partition=urgent", "--cpus-per-task=2", "--wrap", "sleep 100")
    assert wait_until(lambda: state()[0] not in ("RUNNING", "COMPLETING"), 100)
    time.sleep(5)
    return differs(state(), ("PENDING", "1"))


run(main)
