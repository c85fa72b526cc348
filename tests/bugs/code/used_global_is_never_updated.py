# Bug C1611: open.
# Symptom: "has changed, and keeps its own"
"""An `Env` draws from a global generator. For each seed the script makes a new one, and passes an `Env()` to an actor,
which keeps the first generator for good. The control has a new actor for each seed."""

import random

from harness import *

RNG = random.Random(0)


class Env:
    def reset(self):
        return RNG.randrange(1000)


@ray.remote
class Roller:
    def roll(self, env: Env):
        return env.reset()


def main():
    global RNG
    start(1)
    roller, starts = Roller.remote(), []
    for seed in 1, 2, 3:
        RNG = random.Random(seed)
        starts.append(get((Roller.remote() if CONTROL else roller).roll.remote(Env())))
    return differs(starts, [random.Random(seed).randrange(1000) for seed in (1, 2, 3)])


run(main)
