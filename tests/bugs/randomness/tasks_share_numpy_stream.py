# Bug R4: fixed.
"""48 tasks each seed NumPy, wait for one data set, and draw. With no fault, those that share a worker take each
other's numbers. Each should get what its seed gives."""

from tools.tallies import *


@ray.remote(num_cpus=0)
def load():
    time.sleep(5)


def trial(seed, data):
    np.random.seed(seed)
    ray.get(data)
    return [float(np.random.standard_normal(20_000).sum()) for _ in range(200)]


def main():
    start(1, 2)
    task, data = ray.remote(trial), [] if CONTROL else [load.remote()]
    sums = answer([task.remote(seed, data) for seed in range(48)], 120)
    right = sums if isinstance(sums, str) else sum(got == trial(seed, []) for seed, got in enumerate(sums))
    return differs(f"{right} trials right", "48 trials right")


run(main)
