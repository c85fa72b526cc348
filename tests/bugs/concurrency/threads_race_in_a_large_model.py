# Bug R540: fixed.
"""A threaded actor changes 40 MB with each call, so its output snapshots are left out. Its replies rest on something
that makes no noise, as a race in a library does, and it dies in its replay. It should go on with what it had shown."""

from tools.tallies import *


@ray.remote(max_concurrency=2)
class Learner:
    def __init__(self):
        self.weights, self.losses = np.random.default_rng(0).random(5_000_000), []

    def step(self):
        self.weights += 1
        with ray.unrecorded(saves=False):
            self.losses.append(time.time_ns())
        return self.losses

    def read(self):
        return self.losses


def main():
    start()
    learner = Learner.remote()
    shown = [get(learner.step.remote()) for _ in range(6)][-1]
    if not CONTROL:
        ray.kill(learner, no_restart=False)
    return differs(answer(learner.read.remote()), shown)


run(main)
