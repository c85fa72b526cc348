# Bug C2457: fixed.
"""A task names `Env`, and gets one from a ref in a list. Its method reads the global as it was at the task's first
call, though the script has set it since. The control passes the ref itself."""

from harness import *

GAMMA = 0


class Env:
    def discount(self):
        return GAMMA


@ray.remote
def roll(env: Env | list):
    return (env if CONTROL else ray.get(env[0])).discount()


def main():
    global GAMMA
    start(1)
    seen = []
    for GAMMA in 1, 2, 3:
        ref = ray.put(Env())
        seen.append(get(roll.remote(ref if CONTROL else [ref])))
    return differs(seen, [1, 2, 3])


run(main)
