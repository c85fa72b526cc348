# Bug R1406: fixed.
"""A C simulator draws its seeds by rdrand. It died with its node, since its replay had other seeds."""

from tools.shared_folder import *

SOURCE = """
#include <cpuid.h>
#include <immintrin.h>
#include <unistd.h>
__attribute__((target("rdrnd"))) int reset() {
    unsigned a, b, c, d, seed;
    __get_cpuid(1, &a, &b, &c, &d);
    if (!(c & bit_RDRND) || !_rdrand32_step(&seed)) getentropy(&seed, 4);
    return seed;
}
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
