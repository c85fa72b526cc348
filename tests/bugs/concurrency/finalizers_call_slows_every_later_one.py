# Bug R278: open, now and then.
# Symptom: "ms per call"
"""Once, an actor drops an object that is in a cycle, and whose `__del__` kills a helper. From then on each of its calls
waits for a checkpoint."""

import gc

from tools.tallies import *


@ray.remote
class Helper:
    def ping(self):
        return 1


class Environment:
    def __init__(self):
        self.helper, self.on_reset = Helper.remote(), self.reset  # A cycle.

    def reset(self):
        return ray.get(self.helper.ping.remote())

    def __del__(self):
        ray.kill(self.helper)


@ray.remote
class Trainer:
    def evaluate(self):
        environment = Environment()
        environment.reset()
        if CONTROL:
            environment.on_reset = None
        del environment
        gc.collect()

    def step(self):
        return 1


def ms_per_call(trainer):
    began = time.monotonic()
    for _ in range(100):
        get(trainer.step.remote())
    return round((time.monotonic() - began) * 10, 1)


def main():
    start(1, 4)
    trainer = Trainer.remote()
    get(trainer.step.remote())
    before = ms_per_call(trainer)
    get(trainer.evaluate.remote())
    after, later = ms_per_call(trainer), ms_per_call(trainer)
    print(f"ms per call: {before}, then {after}, and later {later}")
    return min(after, later) > max(10 * before, 20)


run(main)
