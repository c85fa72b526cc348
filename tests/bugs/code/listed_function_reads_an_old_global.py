# Bug C2457: fixed.
"""A class keeps its reward terms in a dict of functions, which read a global. The script changes that, and passes an
`Env()` to a new actor, which uses the first value. The control reads the global in the method."""

from harness import *

GAMMA = 0


class Env:
    terms = {"alive": lambda: GAMMA}

    def reward(self):
        return sum(term() for term in self.terms.values())

    if CONTROL:

        def reward(self):
            return GAMMA


@ray.remote
class Roller:
    def __init__(self, env: Env):
        self.env = env

    def roll(self):
        return self.env.reward()


def main():
    global GAMMA
    start(1)
    rewards = []
    for GAMMA in 1, 2, 3:
        rewards.append(get(Roller.remote(Env()).roll.remote()))
    return differs(rewards, [1, 2, 3])


run(main)
