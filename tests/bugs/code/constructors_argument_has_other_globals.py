# Bug C2457: fixed.
"""An actor's constructor is given an `Env()`, and sets a global that the `Env`'s method reads. No class ever changes,
yet the method has globals of its own, and reads the old value. The control makes the `Env` in the constructor."""

from harness import *

SCALE = 1


class Env:
    def reward(self):
        return SCALE


@ray.remote
class Roller:
    def __init__(self, env: Env, scale):
        global SCALE
        self.env, SCALE = env or Env(), scale

    def roll(self):
        return self.env.reward()


def main():
    start(1)
    return differs(get(Roller.remote(None if CONTROL else Env(), 10).roll.remote()), 10)


run(main)
