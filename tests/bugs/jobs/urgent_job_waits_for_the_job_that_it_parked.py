# Bug O7082: fixed.
"""HANG of two jobs, with an idle cluster. No fault. A training job has a named learner. An urgent evaluation job,
which reads the weights from that learner, has the training parked. Its call then waits for the parked actor, which
waits for the urgent job to end. Neither goes on until one is stopped. The call should be served, or raise. With
`--control` the learner is detached, and both jobs go on. S6300 has the like for jobs without claims, and its advice
is "Give them claims". These have claims.
"""

from tools.operators_cluster import *

TRAIN = f"""
import time
import upwell as ray
ray.init(namespace="lab")

@ray.remote(num_cpus=0)
class Learner:
    def weights(self):
        return "weights"

@ray.remote(num_cpus=1)
class Simulator:
    def step(self):
        time.sleep(0.2)

learner = Learner.options(name="learner", lifetime={"detached" if CONTROL else None!r}).remote()
simulators = [Simulator.remote() for _ in range(6)]
while True:
    ray.get([learner.weights.remote(), *(it.step.remote() for it in simulators)])
    print("stepped", flush=True)
"""
EVALUATE = """
import upwell as ray
ray.init(namespace="lab")
print(ray.get(ray.get_actor("learner").weights.remote()))
"""


def main():
    cluster = Cluster().up()
    cluster.must("submit", "--name", "train", "--cpus", 6, write("train.py", TRAIN))
    assert until(lambda: "stepped" in cluster.must("logs", "train"))
    cluster.must("submit", "--name", "evaluate", "--cpus", 2, "--priority", 10, write("evaluate.py", EVALUATE))
    began = time.monotonic()
    has_ended = cluster.reaches("evaluate", "ended", "failed", seconds=80)
    print(cluster.must("explain", "evaluate").partition("\n\n")[0])
    print(
        f"after {time.monotonic() - began:.0f} s: evaluate is {cluster.state('evaluate')}, "
        f"train is {cluster.state('train')}"
    )
    return not has_ended


run(main)
