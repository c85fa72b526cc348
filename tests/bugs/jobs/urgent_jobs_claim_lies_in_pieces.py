# Bug O7608: fixed.
"""Two machines have two CPUs each. A job claims two, and has an actor on each machine. An urgent job claims the other
two, and is admitted, but its actor needs both on one machine. It waits for as long as the first runs. Right: the first
is parked, and goes on afterwards. With `--control` the actor needs one CPU.
"""

from tools.operators_cluster import *

SCRIPT = """
import sys, time
import upwell as ray
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

@ray.remote
class Simulator:
    def step(self):
        time.sleep(0.2)

if sys.argv[1] != "endless":
    sys.exit(ray.get(Simulator.options(num_cpus=int(sys.argv[1])).remote().step.remote()))
places = [NodeAffinitySchedulingStrategy(node["NodeID"], soft=False) for node in ray.nodes()]
simulators = [Simulator.options(num_cpus=1, scheduling_strategy=it).remote() for it in places]
while True:
    ray.get([it.step.remote() for it in simulators])
    print("stepped", flush=True)
"""


def main():
    cluster = Cluster().up(nodes=2)

    def steps():
        return cluster.must("logs", "low").count("stepped")

    cluster.must("submit", "--name", "low", "--cpus", 2, write("train.py", SCRIPT), "endless")
    assert until(steps)
    cluster.must("submit", "--name", "urgent", "--cpus", 2, "--priority", 10, "train.py", 1 if CONTROL else 2)
    has_ended, before = cluster.reaches("urgent", "ended", seconds=70), steps()
    return differs((has_ended, until(lambda: steps() > before + 5, 60)), (True, True))


run(main)
