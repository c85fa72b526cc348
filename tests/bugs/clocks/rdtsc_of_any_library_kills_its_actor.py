# Bug R1406: fixed.
"""Simulators take their seeds from `rdtsc` or `rdrand`, in a library that a wheel has brought along, in a well-known
package, in a very large one, or after the program has taken SIGTRAP. Their node dies, and then their workers. Each
should keep its seeds.
"""

from tools.shared_folder import *

SOURCE = """
#include <x86intrin.h>
unsigned counter() { return __rdtsc(); }
__attribute__((target("rdrnd"))) unsigned generator() { unsigned it; _rdrand32_step(&it); return it; }
"""
LARGE = SOURCE + 'void large() { __asm__(".fill 17000000, 1, 0x90"); }'


@ray.remote(num_cpus=0)
class Simulator:
    def __init__(self, path, function, takes_signal):
        self.draw, self.seeds = getattr(ctypes.CDLL(path), function), []
        if takes_signal:
            signal.signal(signal.SIGTRAP, print)

    def reset(self):
        self.seeds.append(self.draw())
        return self.seeds[-1]

    def history(self):
        return self.seeds


def main():
    _, doomed, _ = cluster()
    kinds = [
        ("engine.libs", SOURCE, "counter", False),
        ("numpy", SOURCE, "generator", False),
        ("large", LARGE, "counter", False),
        ("traps", SOURCE, "counter", True),
    ]
    simulators = []
    for package, source, *arguments in kinds:
        os.renames(library(source), path := f"{SHARED}/site-packages/{package}/native.so")
        simulators.append(on(doomed, Simulator).remote(path, *arguments))

    def reset_all():
        return [get([it.reset.remote() for _ in range(3)]) for it in simulators]

    first = reset_all()
    kill(doomed)
    second = reset_all()  # A restored process must still have its breakpoints.
    for simulator in simulators:
        ray.kill(simulator, no_restart=False)
    seeds = [one + two for one, two in zip(first, second, strict=True)]
    return differs([answer(it.history.remote()) for it in simulators], seeds)


run(main)
