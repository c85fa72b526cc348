# Bug R4: fixed.
"""A task seeds NumPy's global generator as an object, which is how scikit-learn's `check_random_state(None)` hands it
out. A thread of the task then draws other numbers than that seed's."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
from harness import *


def draw():
    (np.random if CONTROL else np.random.mtrand._rand).seed(5)
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(np.random.randint, 1000, size=3).result().tolist()


def main():
    ray.init(num_cpus=1)
    return differs(get(ray.remote(draw).remote()), draw())


run(main)
