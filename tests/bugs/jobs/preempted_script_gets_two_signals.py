# Bug O1126: fixed.
"""A job of `upwell slurm` is preempted: each of its processes gets one SIGTERM. The script gets two, since its
launcher passes its own on. A handler that saves on the first and leaves a second to end the process, as many do, is
killed in the middle of its save, and the cluster's data is then deleted. (A plain handler is entered a second time,
from inside its own `get`.) It is a race: the two signals merge if they come close enough."""

from tools.operating import *

SCRIPT = """
import signal, sys, time, upwell as ray
@ray.remote
class Learner:
    def state(self):
        time.sleep(1)
        return "weights"
def save(*_):
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    print("saved", ray.get(learner.state.remote()))
    sys.exit(0)
ray.init()
learner = Learner.remote()
signal.signal(signal.SIGTERM, save)
print("training")
time.sleep(500)
"""


def task(job, rank, machines, *words):
    env = dict(
        os.environ,
        SLURM_JOB_ID=str(job),
        SLURM_PROCID=str(rank),
        SLURMD_NODENAME=f"m{job}-{rank}",
        SLURM_STEP_NUM_NODES=str(machines),
        SLURM_STEP_NUM_TASKS=str(machines),
        SLURM_CPUS_ON_NODE="2",
        SLURM_CPUS_PER_TASK="2",
        SLURM_MEM_PER_NODE="4000",
    )
    return subprocess.Popen(
        [sys.executable, "-m", "upwell", "slurm", "--scratch", WORK, *words],
        env=env,
        stdout=open(f"{job}.out", "a"),
        stderr=subprocess.STDOUT,
    )


def main():
    Path("train.py").write_text(SCRIPT)
    launchers = [task(1, rank, 3, "train.py") for rank in range(3)]
    assert until(lambda: "training" in Path("1.out").read_text())
    time.sleep(2)
    for launcher in launchers:
        for process in [launcher, *([] if CONTROL else psutil.Process(launcher.pid).children(recursive=True))]:
            os.kill(process.pid, signal.SIGTERM)
    status, has_saved = launchers[0].wait(40), "saved weights" in Path("1.out").read_text()
    print(f"the job exits with {status}, and has {'saved' if has_saved else 'not saved'}")
    return not has_saved


run(main)
