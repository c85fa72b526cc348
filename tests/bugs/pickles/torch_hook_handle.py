# Bug K4: fixed.
"""A layer is frozen by a gradient hook, and thawed later by `handle.remove()`. After a recovery the handle removes
nothing, so the layer never learns. It should."""

from harness import *
from tools.checkpoints import *


@ray.remote
class Trainer:
    def __init__(self):
        import torch

        self.weight = torch.nn.Parameter(torch.zeros(1))
        self.frozen = self.weight.register_hook(lambda gradient: gradient * 0)

    def thaw(self):
        self.frozen.remove()

    def gradient(self):
        self.weight.grad = None
        (3 * self.weight).sum().backward()
        return self.weight.grad.item()

    def work(self):
        return sum(range(3_000_000))


def main():
    start()
    trainer = Trainer.remote()
    assert get(trainer.gradient.remote(), 120) == 0
    keep_busy(trainer, 6)
    lose("Trainer")
    trainer.thaw.remote()
    return differs(answer(trainer.gradient.remote(), 60), 3.0)


run(main)
