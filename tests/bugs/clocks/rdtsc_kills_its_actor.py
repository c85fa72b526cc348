# Bug R1406: fixed.
"""A C simulator takes its seeds from rdtsc. It died with its node, since its replay had other seeds."""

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
    simulator = on(doomed, Simulator).remote(library(SOURCE))
    seeds = [get(simulator.reset.remote()) for _ in range(4)]
    kill(doomed)
    return differs(answer(simulator.history.remote()), seeds)


run(main)
