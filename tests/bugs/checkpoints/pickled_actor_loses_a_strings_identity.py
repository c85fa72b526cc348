# Bug K4: open.
"""An actor has asked for pickles, and compares a string with a global by `is`. After its node's death they are two
objects, and nothing is said. They should be one."""

from harness import *
from _tools import *

TRAINING = "in training"


@ray.remote(checkpoint="pickle")
class Trainer:
    def __init__(self):
        self.mode = TRAINING

    def is_training(self):
        return self.mode is TRAINING


def main():
    start()
    trainer = Trainer.remote()
    get(trainer.__ray_ready__.remote())
    lose("Trainer")
    return differs(answer(trainer.is_training.remote()), True)


run(main)
