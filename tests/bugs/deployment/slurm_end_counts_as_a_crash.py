# Bug O7057: fixed.
"""LOST state. One ordinary fault: the end of an allocation, under a real Slurm. A job under `upwell slurm --resume`
has actors with `max_restarts=0` (Ray's default, spelt out), each with a child process, as a vector environment has.
The allocation is cancelled. In the next one the actors are dead ("the worker running step died 1 time(s)"), the job
fails, and the launcher deletes all of its data. With `--control` all of the step's processes are killed outright, as
by a machine's failure, and the job goes on to its end.
"""

from tools.real_slurm import *

SCRIPT = """
import multiprocessing, os, time
import upwell as ray

def serve(pipe):
    while True:
        pipe.send(pipe.recv() + 1)

@ray.remote(max_restarts=0)
class Simulator:
    def __init__(self):
        (self.pipe, theirs), self.steps = multiprocessing.Pipe(), 0
        multiprocessing.Process(target=serve, args=(theirs,), daemon=True).start()
    def step(self):
        time.sleep(0.3)
        self.pipe.send(self.steps)
        self.steps = self.pipe.recv()
        return self.steps

simulators = [Simulator.remote() for _ in range(3)]
while not os.path.exists("last"):
    print("step", *ray.get([it.step.remote() for it in simulators]), flush=True)
ray.get([it.step.remote() for it in simulators])
print("finished")
"""

run(lambda: run_through(SCRIPT, 3, kill_outright if CONTROL else cancel))
