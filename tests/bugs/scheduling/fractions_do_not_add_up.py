# Bug C15: fixed.
"""Six actors each ask for a sixth of the one GPU. No fault. Each share is rounded up, so the last actor never
starts. All six should fit."""

from tools.outcomes import *


@ray.remote(num_cpus=0)
class Learner:
    def ready(self):
        return 1


def main():
    ray.init(num_cpus=2, num_gpus=1)
    count = 5 if CONTROL else 6
    learners = [Learner.options(num_gpus=1 / count).remote() for _ in range(count)]
    return differs(outcome(lambda: sum(ray.get([learner.ready.remote() for learner in learners])), 15), count)


run(main)
