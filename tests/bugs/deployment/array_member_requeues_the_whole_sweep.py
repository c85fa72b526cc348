# Bug O7074: fixed.
"""A sweep is a Slurm job array, and each member is `upwell slurm --resume`. One member asks to be requeued, and all
are. It takes no fault: the last member nears its time limit, or gets USR1, as here. Seen, on a real Slurm: a member
that had finished runs its batch script again, and a running one is killed and loses its machines. Right: only the
member that was signalled starts again. The control signals a member that is not the last.
"""

from tools.lab_software import *

SIGNALLED = 2 if CONTROL else 3
TRAIN = """
    import sys, time
    from pathlib import Path
    Path(f"begun-{sys.argv[1]}").touch()
    time.sleep(0 if sys.argv[1] == "1" else 200)
"""


def members():
    rows = said("squeue", "--array", "--states=all", "--noheader", "--format=%K").split()
    return {int(it): said("squeue", "--states=all", "--noheader", f"--jobs=1_{it}", "--format=%T") for it in rows}


def main():
    real_slurm(cpus=3)
    write("train.py", TRAIN)
    write(
        "sweep.sh",
        f"""
        #!/bin/sh
        srun {UPWELL} slurm --resume run-$SLURM_ARRAY_TASK_ID train.py $SLURM_ARRAY_TASK_ID
    """,
    )
    said("sbatch", "--requeue", "--array=1-3", "--cpus-per-task=1", "sweep.sh")
    assert wait_until(
        lambda: members().get(1) == "COMPLETED" and Path("begun-2").exists() and Path("begun-3").exists(), 150
    ), members()
    said("scancel", "--signal=USR1", f"1_{SIGNALLED}")
    assert wait_until(lambda: members()[SIGNALLED] != "RUNNING", 30), members()
    time.sleep(3)
    shown = {it: said("scontrol", "show", "job", f"1_{it}") for it in (1, 2, 3)}
    print(members())
    return differs([it for it, text in shown.items() if "Restarts=0" not in text], [SIGNALLED])


run(main)
