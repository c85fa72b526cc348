# Bug O7055: fixed.
"""LOST run. One ordinary fault: the end of an allocation, under a real Slurm. A job under `upwell slurm --resume`
has tasks that each run a command with `check=True`. The allocation is cancelled, so Slurm sends SIGTERM to every
process. The command prints "the job is parked". But a task has by then saved "died with SIGTERM" as its result. In
the next allocation the job fails with that CalledProcessError, and the launcher deletes the nodes' folders and the
key, so all of the run's state is gone. It should go on to its end. It is a race, so up to twelve allocations are
ended. With `--control` the tasks sleep instead, and the run survives all twelve.
"""

from tools.real_slurm import *

SCRIPT = f"""
import os, subprocess, time
import upwell as ray

@ray.remote
def simulate(step):
    {"time.sleep(0.5)" if CONTROL else "subprocess.run(['sleep', '0.5'], check=True)"}
    return step

step = 0
while not os.path.exists("last"):
    step += 1
    print("step", step, ray.get([simulate.remote(step) for _ in range(4)]), flush=True)
print("finished")
"""

run(lambda: run_through(SCRIPT, 12))
