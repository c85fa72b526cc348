"""A learner with dropout, batch norm, AdamW, a schedule, a hook, accumulated gradients and an averaged copy."""

import torch
from torch import nn

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


class Learner:
    def __init__(self):
        torch.manual_seed(7)
        self.net = nn.Sequential(nn.Linear(16, 256), nn.BatchNorm1d(256), nn.ReLU(), nn.Dropout(), nn.Linear(256, 1))
        self.average = torch.optim.swa_utils.AveragedModel(self.net)
        self.optimizer = torch.optim.AdamW(self.net.parameters(), 1e-2)
        self.schedule = torch.optim.lr_scheduler.LambdaLR(self.optimizer, lambda step: 0.995**step)
        self.net[2].register_forward_hook(self.watch)
        self.steps, self.active = 0, 0.0

    def watch(self, module, inputs, output):
        self.active = 0.9 * self.active + 0.1 * (output > 0).float().mean().item()

    def train(self, batch):
        noisy = batch + 0.1 * torch.randn_like(batch)
        loss = nn.functional.mse_loss(self.net(noisy), batch.sum(1, keepdim=True))
        loss.backward()
        self.steps += 1
        if self.steps % 7 == 0:
            self.optimizer.step()
            self.optimizer.zero_grad()
            self.schedule.step()
            self.average.update_parameters(self.net)
        return loss.item(), self.active, self.average.module[0].weight.sum().item()


def batch(step):
    return torch.randn(32, 16, generator=torch.Generator().manual_seed(step))


def main(trial):
    learner = ray.remote(Learner).remote()
    told = trial.drive(lambda step: learner.train.remote(batch(step)), node_of("Learner"), node_of("Learner"), gap=150)
    twin = Learner()
    same("losses", told, [twin.train(batch(step)) for step in range(len(told))])


if __name__ == "__main__":
    run(main)
