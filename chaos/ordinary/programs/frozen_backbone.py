"""A fine-tuner unfreezes layers as it goes, under autocast, with tied weights and a generator of its own."""

import torch

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


class Tuner:
    def __init__(self):
        torch.manual_seed(0)
        self.layers = torch.nn.Sequential(*[torch.nn.Linear(6, 6) for _ in range(4)]).requires_grad_(False)
        self.layers[0].weight = self.layers[2].weight
        self.optimiser = torch.optim.RMSprop([self.layers[3].weight.requires_grad_()], 0.001)
        self.frozen = [parameter for parameter in self.layers.parameters() if not parameter.requires_grad]
        self.generator = torch.Generator().manual_seed(5)

    def tune(self, i):
        if i % 90 == 89 and self.frozen:
            self.optimiser.add_param_group({"params": [self.frozen.pop().requires_grad_()]})
        with torch.autocast("cpu"):
            loss = self.layers(torch.randn(4, 6, generator=self.generator)).float().square().mean()
        self.optimiser.zero_grad()
        loss.backward()
        self.optimiser.step()
        return loss.item()


def main(trial):
    told = trial.drive(ray.remote(Tuner).remote().tune.remote, node_of("Tuner"), worker_of("Tuner"), gap=200)
    twin = Tuner()
    same("losses", told, [twin.tune(i) for i in range(len(told))])


if __name__ == "__main__":
    run(main)
