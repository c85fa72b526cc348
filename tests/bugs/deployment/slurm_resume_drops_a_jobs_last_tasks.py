# Bug O7058: fixed.
"""LOST work, silent. No fault. A script submits a last task, which writes its results, and ends. Under `upwell
submit` the task runs to its end. Under `upwell slurm --resume`, which runs "the script as a job", the nodes are
killed a few seconds after the script, with time left in the allocation. Their folders are deleted, the status is 0,
and nothing says that a saved task never ended. The file should be there. With `--control` the same script is a job
on a cluster of `upwell up`, and it is.
"""

from tools.real_slurm import *

SCRIPT = """
import time
import upwell as ray

@ray.remote
def evaluate():
    time.sleep(20)
    open("evaluated", "w").close()

evaluate.remote()
"""


def main():
    write("train.py", SCRIPT)
    if CONTROL:
        status, said = Cluster().up().upwell("submit", "--wait", "train.py")
    else:
        start_slurm()
        status, said = finish(allocation("--resume", WORK / "run", "train.py"), 120)
    assert status == 0, said
    is_there = until(Path("evaluated").exists, 40)
    print(f"status 0, output {without_logs(said)!r}. The task's file is there: {is_there}")
    return not is_there


run(main)
