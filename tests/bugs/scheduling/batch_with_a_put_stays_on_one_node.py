# Bug S4550: fixed.
"""A script puts its weights and submits 64 rollouts in one `upwell.batch()`. They ran on one node of four. Right: they
spread. The control has no batch."""

import contextlib
from collections import Counter

from tools.node_costs import *


@ray.remote
def rollout(weights):
    time.sleep(0.2)
    return ray.get_runtime_context().get_node_id()


def main():
    nodes = form(4, "--cpus", 2)
    get([rollout.options(**node.pin).remote(None) for node in nodes * 2])
    get([rollout.remote(None) for _ in range(16)])
    busiest = []
    for _ in range(3):
        with contextlib.nullcontext() if CONTROL else ray.batch():
            weights = ray.put(np.zeros(1000))
            refs = [rollout.remote(weights) for _ in range(64)]
        busiest.append(max(Counter(get(refs)).values()))
    print(f"in three rounds, the busiest of four nodes ran {busiest} of 64 rollouts")
    return max(busiest) > 48


run(main)
