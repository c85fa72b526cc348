# Bug R4: fixed.
"""24 tasks each seed PyTorch, wait for one data set, and draw. With no fault, those that share a worker take each
other's numbers. Each should get what its seed gives."""

from tools.tallies import *

import torch


@ray.remote(num_cpus=0)
def load():
    time.sleep(15)


def trial(seed, data):
    torch.manual_seed(seed)
    ray.get(data)
    draws = []
    for _ in range(20):
        draws.append(torch.rand(1).item())
        time.sleep(0.01)
    return draws


def main():
    start(1, 2)
    task, data = ray.remote(trial), [] if CONTROL else [load.remote()]
    draws = answer([task.remote(seed, data) for seed in range(24)], 120)
    right = draws if isinstance(draws, str) else sum(got == trial(seed, []) for seed, got in enumerate(draws))
    return differs(f"{right} trials right", "24 trials right")


run(main)
