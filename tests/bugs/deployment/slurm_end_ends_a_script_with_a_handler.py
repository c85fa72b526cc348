# Bug O7056: fixed.
"""LOST run, and a WRONG status. One ordinary fault: the end of an allocation, under a real Slurm. A script has the
usual handler for preemption, which slurm.md asks for: at SIGTERM it exits. It runs under `upwell slurm --resume`,
and the allocation is cancelled. The command says "the job is parked. The same command goes on with it", and exits
with 75. The same command then runs no further step, deletes the nodes' folders, and exits with 0, so a run that was
a few steps in passes for complete. It should go on to its end. With `--control` the script has no handler, and does.
"""

from tools.real_slurm import *

SCRIPT = f"""
import os, signal, sys, time
import upwell as ray

if {not CONTROL}:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))

@ray.remote
def simulate(step):
    time.sleep(0.3)
    return step

step = 0
while not os.path.exists("last"):
    step += 1
    print("step", ray.get(simulate.remote(step)), flush=True)
print("finished")
"""

run(lambda: run_through(SCRIPT, 3))
