# Bug R111: fixed.
"""A threaded actor's calls draw numbers around a command, and then take a lock. They were let run without turns, so a
replay drew in another order, and the actor was dead for good. It should go on."""

import random
import threading

from tools.tallies import *


@ray.remote(max_concurrency=4)
class Sampler:
    def __init__(self):
        self.lock, self.drawn = threading.Lock(), []

    def draw(self):
        before = random.random()
        subprocess.run(["sleep", "0.02"])
        after = random.random()
        with self.lock:
            self.drawn.append((before, after))
        return before, after

    def read(self):
        return sorted(self.drawn)


def main():
    start()
    sampler = Sampler.remote()
    drawn = get([sampler.draw.remote() for _ in range(16)])
    ray.kill(sampler, no_restart=False)
    return differs(answer(sampler.read.remote()), sorted(drawn))


run(main)
