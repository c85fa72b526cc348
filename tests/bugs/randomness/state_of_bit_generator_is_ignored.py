# Bug R4: fixed.
"""A task puts a saved state back through `np.random.get_bit_generator()`, and drew other numbers all the same."""

import numpy as np
from harness import *


def resume():
    np.random.get_bit_generator().state = np.random.MT19937(1).state
    return np.random.randint(1000, size=3).tolist()


def main():
    ray.init(num_cpus=1)
    return differs(resume() if CONTROL else get(ray.remote(resume).remote()), resume())


run(main)
