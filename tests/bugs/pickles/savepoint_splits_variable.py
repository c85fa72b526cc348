# Bug K6: fixed.
"""A method with `savepoint()` has an inner function that adds to one of its parameters. After a recovery the two no
longer share that variable, and the method returns the total as it was at the savepoint. It should return the whole
sum."""

from harness import *
from tools.checkpoints import *


@ray.remote
class Trainer:
    def train(self, steps, total=0):
        def add(loss):
            nonlocal total
            total += loss

        step = 0
        while step < steps:
            ray.savepoint()
            time.sleep(0.05)
            add(1)
            step += 1
        return total


def main():
    start()
    trainer = Trainer.remote()
    result = trainer.train.remote(160)
    time.sleep(6)
    lose("Trainer")
    return differs(answer(result), 160)


run(main)
