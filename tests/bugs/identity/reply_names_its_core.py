# Bug R2110: fixed.
"""An actor tallies the cores on which its calls run, by `sched_getcpu`, and dies in its replay. Right: it lives."""

import ctypes

from harness import *


@ray.remote
class Tally:
    def __init__(self):
        self.cores = []

    def add(self):
        time.sleep(0.01)
        self.cores.append(ctypes.CDLL(None).sched_getcpu())
        return self.cores


def main():
    start()
    tally = Tally.remote()
    cores = get([tally.add.remote() for _ in range(20)])[-1]
    kill(node_of("actors", "Tally"))
    try:
        return differs(get(tally.add.remote())[:20], cores)
    except ray.exceptions.RayActorError as error:
        return differs(type(error).__name__, cores)


run(main)
