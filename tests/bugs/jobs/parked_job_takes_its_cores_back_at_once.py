# Bug O7080: fixed.
"""HANG of the urgent job, for as long as the other runs. No fault. On 6 CPUs a job claims 2 and comes to hold 6,
which "counts as more". A job with `--cpus 4 --priority 10` has it parked. But the parked job goes on in the very
moment that the urgent one starts, and takes all six cores back. The urgent job is listed as running, and its four
actors wait until the other job has ended. They should start within about 20 s. With `--control` the first job claims
6, stays parked, and they do.
"""

from tools.operators_cluster import *

SCRIPT = """
import os, sys, time
import upwell as ray

@ray.remote(num_cpus=1)
class Simulator:
    def step(self):
        time.sleep(0.2)

name, count = sys.argv[1], int(sys.argv[2])
if name == "urgent":
    time.sleep(3)  # as for importing PyTorch
simulators = [Simulator.remote() for _ in range(count)]
while True:
    ray.get([it.step.remote() for it in simulators])
    print("stepped", flush=True)
    if name == "urgent":
        break
"""


def main():
    cluster = Cluster().up()
    write("train.py", SCRIPT)
    cluster.must("submit", "--name", "low", "--cpus", 6 if CONTROL else 2, "train.py", "low", 6)
    assert until(lambda: "stepped" in cluster.must("logs", "low"))
    cluster.must("submit", "--name", "urgent", "--cpus", 4, "--priority", 10, "train.py", "urgent", 4)
    began = time.monotonic()
    has_ended = cluster.reaches("urgent", "ended", seconds=60)
    print("the other job was told:", [line for line in cluster.must("logs", "low").splitlines() if line != "stepped"])
    print(cluster.must("explain", "urgent").partition("\n\n")[0])
    print(f"after {time.monotonic() - began:.0f} s: urgent is {cluster.state('urgent')}, low is {cluster.state('low')}")
    return not has_ended


run(main)
