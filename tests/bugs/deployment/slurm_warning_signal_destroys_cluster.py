# Bug O1712: fixed.
"""SIGUSR1, the usual warning of a time limit, reaches every process of a Slurm job. It ended the launchers and their
nodes, so the script's handler could not save. The cluster should stay up, as it does for SIGTERM."""

import contextlib

from tools.operating import *

SCRIPT = """
import signal, sys, time, upwell as ray
@ray.remote
class Learner:
    def state(self):
        return "weights"
def save(*_):
    print("saved", ray.get(learner.state.remote()))
    sys.exit(0)
ray.init()
learner = Learner.remote()
signal.signal(signal.SIGTERM, save)
signal.signal(signal.SIGUSR1, save)
ray.get(learner.state.remote())
print("training")
time.sleep(500)
"""


def task(rank):
    slurm = dict(SLURM_JOB_ID=1, SLURM_PROCID=rank, SLURMD_NODENAME=f"m{rank}", SLURM_STEP_NUM_NODES=3)
    slurm |= dict(SLURM_STEP_NUM_TASKS=3, SLURM_CPUS_ON_NODE=2, SLURM_CPUS_PER_TASK=2, SLURM_MEM_PER_NODE=4000)
    return subprocess.Popen(
        [sys.executable, "-m", "upwell", "slurm", "--scratch", WORK, "train.py"],
        env=os.environ | {name: str(value) for name, value in slurm.items()},
        stdout=open("out", "a"),
        stderr=subprocess.STDOUT,
    )


def main():
    Path("train.py").write_text(SCRIPT)
    launchers = [task(rank) for rank in range(3)]
    assert until(lambda: "training" in Path("out").read_text(), 90)
    for launcher in launchers:
        for process in launcher, *psutil.Process(launcher.pid).children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal.SIGTERM if CONTROL else signal.SIGUSR1)
    has_saved = until(lambda: "saved weights" in Path("out").read_text(), 40)
    print("saved:", has_saved, "launchers:", [it.poll() for it in launchers])
    return not has_saved


run(main)
