# Bug C2457: fixed.
"""The script changes a global that a method of its class reads, and passes a new instance to a NEW actor. The method
sees the value that the global had when the first actor was made. Right: the present value, as a task sees it. The
control's actor does not name the class (here it is only a type hint)."""

from harness import *

GAMMA = None


class Env:
    def discount(self):
        return GAMMA


@ray.remote
class Roller:
    def __init__(self, env: object if CONTROL else Env):
        self.env = env

    def roll(self):
        return self.env.discount()


def main():
    global GAMMA
    start(1)
    got = []
    for GAMMA in 0.9, 0.99, 0.999:
        got.append(get(Roller.remote(Env()).roll.remote()))
    return differs(got, [0.9, 0.99, 0.999])


run(main)
