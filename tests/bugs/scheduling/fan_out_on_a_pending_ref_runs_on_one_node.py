# Bug S4550: fixed.
"""320 rollouts take the ref of weights that are still being made. All ran on the driver's node, and seven others
stood idle. Right: no node runs more than half of them. The control gets the weights first."""

from collections import Counter

from tools.node_costs import *

TASKS = 320


@ray.remote(num_cpus=0)
class Learner:
    def weights(self):
        time.sleep(2)
        return np.ones(500_000)


@ray.remote
def rollout(weights, seed):
    time.sleep(0.05)
    return seed + int(weights[-1]), ray.get_runtime_context().get_node_id()


def main():
    nodes = form(8, "--cpus", 2)
    weights = Learner.options(**nodes[5].pin).remote().weights.remote()
    if CONTROL:
        get(weights)
    refs = [rollout.remote(weights, seed) for seed in range(TASKS)]
    got, where = zip(*get(refs, 100))
    assert got == tuple(range(1, TASKS + 1))
    print(f"the nodes ran {(counts := [Counter(where)[node.id] for node in nodes])}")
    return max(counts) > TASKS / 2


run(main)
