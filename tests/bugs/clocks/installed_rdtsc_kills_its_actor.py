# Bug R1406: fixed.
"""An installed C simulator takes its seeds from rdtsc. It dies with its node. It should keep those seeds."""

from tools.shared_folder import *

SOURCE = """
#include <x86intrin.h>
int reset() { return __rdtsc(); }
"""


@ray.remote
class Simulator:
    def __init__(self, path):
        self.library, self.seeds = ctypes.CDLL(path), []

    def reset(self):
        self.seeds.append(self.library.reset())
        return self.seeds[-1]

    def history(self):
        return self.seeds


def main():
    _, doomed, _ = cluster()
    os.renames(library(SOURCE), path := f"{SHARED}/site-packages/native.so")
    simulator = on(doomed, Simulator).remote(path)
    seeds = [get(simulator.reset.remote()) for _ in range(4)]
    kill(doomed)
    return differs(answer(simulator.history.remote()), seeds)


run(main)
