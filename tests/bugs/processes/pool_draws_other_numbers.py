# Bug F11: fixed.
# It needs spare cores.
"""An actor has a pool of processes draw and time some samples, and loses its node. The pool draws others for the
replay, and the actor is dead for good. Right: it has the samples that it replied with."""

from harness import *
from tools.pauses import *

import multiprocessing
import random


@ray.remote
class Sampler:
    def __init__(self):
        self.pool, self.samples = multiprocessing.Pool(2), []

    def draw(self):
        self.samples += self.pool.starmap(random.random, [()] * 8, 1) + [self.pool.apply(time.time)]
        return self.samples


def main():
    start()
    sampler = Sampler.remote()
    samples = get([sampler.draw.remote() for _ in range(5)])[-1]
    kill(node_of("actors", "Sampler"))
    return differs("samples", outcome(sampler.draw.remote())[: len(samples)], samples)


run(main)
