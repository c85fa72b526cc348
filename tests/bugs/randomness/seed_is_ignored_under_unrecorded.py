# Bug R4: fixed.
"""A task seeds NumPy, and draws inside the `unrecorded()` block with which it times itself. With no fault the seed
is ignored there. It should draw what the seed gives."""

from tools.tallies import *

import contextlib


@ray.remote
def benchmark():
    np.random.seed(3)
    with contextlib.nullcontext() if CONTROL else ray.unrecorded():
        began = time.perf_counter()
        return np.random.randint(1000, size=3).tolist(), time.perf_counter() - began


def main():
    start(1)
    return differs(answer(benchmark.remote())[0], np.random.RandomState(3).randint(1000, size=3).tolist())


run(main)
