# Bug K4: fixed.
"""An actor has asked for pickles, and compares a string with a global by `is`. After its node's death they were two
objects, and nothing was said. They should be one."""

from harness import *
from tools.checkpoints import *

TRAINING, RESTING = "in training", "RESTING"


@ray.remote(checkpoint="pickle")
class Trainer:
    def __init__(self):
        self.mode, self.counts = TRAINING, {RESTING: 0}

    def is_training(self, mode=TRAINING):
        return self.mode is TRAINING is mode and next(iter(self.counts)) is RESTING


def main():
    start()
    trainer = Trainer.remote()
    get(trainer.__ray_ready__.remote())
    lose("Trainer")
    return differs(answer(trainer.is_training.remote()), True)


run(main)
