# Bug K4: fixed.
"""A trainer clips its gradients in a global optimizer hook. After a recovery the hook is gone, and the weights
differ. It should go on clipping."""

from harness import *
from tools.checkpoints import *


@ray.remote
class Trainer:
    def __init__(self):
        import torch
        from torch.optim.optimizer import register_optimizer_step_pre_hook

        self.weight = torch.nn.Parameter(torch.zeros(1))
        self.optimizer = torch.optim.SGD([self.weight], lr=1.0)
        register_optimizer_step_pre_hook(lambda *_: torch.nn.utils.clip_grad_value_([self.weight], 1.0))

    def step(self):
        self.optimizer.zero_grad()
        (-100 * self.weight).sum().backward()
        self.optimizer.step()
        return self.weight.item()

    def work(self):
        return sum(range(3_000_000))


def main():
    start()
    trainer = Trainer.remote()
    get(trainer.step.remote(), 120)
    keep_busy(trainer, 6)
    lose("Trainer")
    return differs(answer(trainer.step.remote(), 60), 2.0)


run(main)
