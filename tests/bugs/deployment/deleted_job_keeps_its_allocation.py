# Bug O7079: fixed.
"""A user ends the job of `upwell slurm --resume` by `upwell stop JOB && upwell delete JOB`, as a message of `submit`
advises. No fault. Seen: the command stays, with all its machines idle. By reading, it then has Slurm requeue it at
each time limit, without end. Right: it exits. The control only stops the job. Slurm's variables stand in for srun.
"""

from tools.lab_software import *


def main():
    write("train.py", "import pathlib, time\npathlib.Path('begun').touch()\ntime.sleep(200)\n")
    launcher = srun_task(0, 1, "--resume", "run", "train.py", UPWELL_LOG="error")
    assert wait_until(Path("begun").exists, 100)
    for verb in ["stop"] if CONTROL else ["stop", "delete"]:
        print(said(UPWELL, verb, "run", "--address", Path("run/address").read_text()))
    return differs(wait_until(lambda: launcher.poll() is not None, 40), True)


run(main)
