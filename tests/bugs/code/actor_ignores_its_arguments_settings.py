# Bug C1611: fixed.
"""A driver changes `Config.rate`, and passes a `Config()` to an actor each time. If the actor's code names that class,
it sees 1, 1, 1. It should see 1, 2, 3."""

from tools.projects import *
import upwell


class Config:
    rate = 1


@upwell.remote
class Learner:
    def step(self, config: object if CONTROL else Config):
        return config.rate


def main():
    upwell.init(num_cpus=1)
    learner, seen = Learner.remote(), []
    for Config.rate in 1, 2, 3:
        seen.append(upwell.get(learner.step.remote(Config())))
    return differs(seen, [1, 2, 3])


run(main)
