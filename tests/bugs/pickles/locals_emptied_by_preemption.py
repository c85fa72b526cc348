# Bug K8: fixed.
"""A threaded actor's method keeps its arguments by `locals()`, and then computes beside another call. Preempting it
empties that dict. No fault is needed. The arguments should stay. The control makes one call at a time."""

from harness import *
from tools.checkpoints import *


@ray.remote(max_concurrency=2)
class Trainer:
    def fit(self, rate, epochs):
        settings = locals()
        total = 0
        for number in range(3_000_000):
            total += number
        return settings.get("rate")


def main():
    start()
    trainer = Trainer.remote()
    if CONTROL:
        return differs([answer(trainer.fit.remote(0.1, 3)) for _ in range(2)], [0.1, 0.1])
    return differs(answer([trainer.fit.remote(0.1, 3) for _ in range(2)]), [0.1, 0.1])


run(main)
