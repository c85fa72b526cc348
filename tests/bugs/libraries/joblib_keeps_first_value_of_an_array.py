# Bug G1122: fixed.
"""B5, libraries.md: joblib's batches run as tasks, and give what joblib's own backends give. No fault.

A loop takes results from `Parallel(return_as="generator")` and updates its weights in place, while a generator
hands those weights to later calls. Every call gets the weights as they were at the start, if they are over 100 kB.
The control, with joblib's own backend, sees the updates. (That backend has the same flaw above 1 MB, unless it is
given `max_nbytes=None`, which is passed here and which ours ignores.)"""

from harness import *

import joblib
from upwell.util.joblib import register_ray


def main():
    start()
    register_ray()
    weights, seen = np.zeros(20_000), []
    parallel = joblib.Parallel(
        2, backend="loky" if CONTROL else "ray", batch_size=1, return_as="generator", max_nbytes=None
    )
    for version in parallel(joblib.delayed(lambda w: time.sleep(0.1) or int(w[0]))(weights) for _ in range(30)):
        weights += 1
        seen.append(version)
    print(f"the calls saw versions {seen}; the last should be over 10")
    return seen[-1] <= 10


run(main)
