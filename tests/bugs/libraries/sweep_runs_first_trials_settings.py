# Bug C2457: fixed.
"""Each trial, a task, sets an attribute of the script's Config and gives an instance to a new actor. Every actor has
the value of the first trial that this worker ran. Right: each has its own trial's. The control's actor does not name
the class (here it is only a type hint)."""

from harness import *


class Config:
    lr = 0


@ray.remote
class Learner:
    def __init__(self, config: object if CONTROL else Config):
        self.config = config

    def lr(self):
        return self.config.lr


@ray.remote
def trial(lr):
    Config.lr = lr
    return ray.get(Learner.remote(Config()).lr.remote())


def main():
    start(1)
    return differs([get(trial.remote(lr)) for lr in (1, 2, 3, 4)], [1, 2, 3, 4])


run(main)
