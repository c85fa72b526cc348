# Bug C1611: open.
# Symptom: "has changed, and keeps its own"
"""An actor only reads a class's sparse matrix, and samples from its Gymnasium space. The script then sets new ones, and
passes an instance. The actor keeps the old ones for good. The control omits the read."""

import gymnasium
import scipy.sparse
from harness import *


class Env:
    action_space = gymnasium.spaces.Discrete(2)
    rewards = scipy.sparse.csr_matrix(np.eye(2))


@ray.remote
class Roller:
    def roll(self, env: Env):
        env.action_space.sample()
        return int(env.action_space.n), float(env.rewards.max())


def main():
    start(1)
    roller = Roller.remote()
    if not CONTROL:
        get(roller.roll.remote(Env()))
    Env.action_space, Env.rewards = gymnasium.spaces.Discrete(5), Env.rewards * 7
    return differs(get(roller.roll.remote(Env())), (5, 7.0))


run(main)
