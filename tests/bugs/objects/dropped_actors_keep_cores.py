# Bug C12: fixed.
"""A task tries six settings in turn, each on a new one-CPU actor whose handle it then drops. No fault. The dropped
actors keep their cores, so the fifth never starts. The task should finish, as the same loop does in a driver."""

from tools.outcomes import *


@ray.remote(num_cpus=1)
class Trainer:
    def score(self, setting):
        return setting * 2


def sweep():
    scores = []
    for setting in range(6):
        trainer = Trainer.remote()
        scores.append(ray.get(trainer.score.remote(setting)))
        del trainer
    return scores


def main():
    ray.init(num_cpus=4)
    return differs(outcome(sweep if CONTROL else lambda: ray.get(ray.remote(sweep).remote()), 25), [0, 2, 4, 6, 8, 10])


run(main)
