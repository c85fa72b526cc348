"""A PyTorch learner keeps a graph across calls, for truncated backpropagation, and averages its weights."""

import torch

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


class Learner:
    def __init__(self):
        torch.manual_seed(0)
        self.cell = torch.nn.GRUCell(3, 8)
        self.average = torch.optim.swa_utils.AveragedModel(self.cell)
        self.optimiser = torch.optim.Adam(self.cell.parameters(), 0.01)
        self.hidden, self.loss = torch.zeros(1, 8), 0

    def observe(self, i):
        self.hidden = self.cell(torch.randn(1, 3), self.hidden)
        self.loss = self.loss + (self.hidden - 0.5).square().mean()
        if i % 17 == 16:
            self.loss.backward()
            self.optimiser.step()
            self.optimiser.zero_grad()
            self.average.update_parameters(self.cell)
            self.hidden, self.loss = self.hidden.detach(), 0
        return self.hidden.sum().item(), self.average.module.weight_hh.sum().item()


def main(trial):
    told = trial.drive(ray.remote(Learner).remote().observe.remote, node_of("Learner"), worker_of("Learner"), gap=200)
    twin = Learner()
    same("states", told, [twin.observe(i) for i in range(len(told))])


if __name__ == "__main__":
    run(main)
