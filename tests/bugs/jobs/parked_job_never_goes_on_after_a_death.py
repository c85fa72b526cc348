# Bug O7081: fixed.
"""HANG, with an idle cluster. One ordinary fault. A training job claims the whole cluster of 8 CPUs, and has six
actors. It is parked for an urgent job, and meanwhile one of the four machines dies. The urgent job ends. The
training stays parked until that machine is replaced, though all of its actors fit on the 6 CPUs that are left and
nothing else runs. It should go on. With `--control` the same machine dies a little later, once the job has gone on,
and the training carries on.
"""

from tools.operators_cluster import *

TRAIN = """
import time
import upwell as ray

@ray.remote(num_cpus=1)
class Simulator:
    def step(self):
        time.sleep(0.2)

simulators = [Simulator.remote() for _ in range(6)]
while True:
    ray.get([it.step.remote() for it in simulators])
    print("stepped", flush=True)
"""
URGENT = "import os, time\nwhile not os.path.exists('over'):\n    time.sleep(0.2)\n"


def main():
    cluster = Cluster().up(nodes=4)

    def steps():
        return cluster.must("logs", "train").count("stepped")

    cluster.must("submit", "--name", "train", "--cpus", 8, write("train.py", TRAIN))
    assert until(steps)
    cluster.must("submit", "--name", "urgent", "--cpus", 2, "--priority", 10, write("urgent.py", URGENT))
    assert cluster.reaches("urgent", "running", seconds=60)
    if not CONTROL:
        cluster.kill("00000004")
        time.sleep(5)
    Path("over").touch()
    assert cluster.reaches("urgent", "ended")
    if CONTROL:
        assert cluster.reaches("train", "running")
        cluster.kill("00000004")
    before = steps()
    goes_on = until(lambda: steps() > before + 10, 60)
    print(cluster.must("explain", "train").partition("\n")[0])
    print(f"train is {cluster.state('train')}, and has made {steps() - before} more steps")
    return not goes_on


run(main)
