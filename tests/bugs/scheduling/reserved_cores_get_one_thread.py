# Bug M12: fixed.
"""A task reserves four cores for its linear algebra. No fault. `OMP_NUM_THREADS` says 4, but NumPy computes on one
thread, and three cores idle. It should have four. A task of one core should still have one."""

from tools.small_memory import *

import threadpoolctl

CORES = 1 if CONTROL else 4


@ray.remote
def threads():
    np.ones((300, 300)) @ np.ones((300, 300))
    return max(pool["num_threads"] for pool in threadpoolctl.threadpool_info() if pool["user_api"] == "blas")


def main():
    for name in "OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS":
        os.environ.pop(name, None)
    ray.init(num_cpus=4)
    return differs([answer(threads.options(num_cpus=cores).remote()) for cores in (CORES, 1)], [CORES, 1])


run(main)
