"""A GAN with spectral norm, two optimisers, autocast and a frozen layer draws from PyTorch's global generator."""

import torch
from torch import nn

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


class Gan:
    def __init__(self):
        torch.manual_seed(1)
        self.maker = nn.Sequential(nn.Linear(4, 32), nn.ReLU(), nn.Linear(32, 2))
        self.critic = nn.Sequential(
            nn.utils.parametrizations.spectral_norm(nn.Linear(2, 32)), nn.ReLU(), nn.Linear(32, 1)
        )
        self.maker[0].bias.requires_grad_(False)
        self.optimisers = [torch.optim.RMSprop(net.parameters(), lr=1e-3) for net in (self.critic, self.maker)]

    def step(self):
        losses = []
        for sign, optimiser in zip((1, -1), self.optimisers, strict=True):
            with torch.autocast("cpu", dtype=torch.bfloat16):
                fake, real = self.maker(torch.randn(32, 4)), torch.randn(32, 2) + 3
                loss = sign * (self.critic(fake).mean() - self.critic(real).mean())
            optimiser.zero_grad()
            loss.backward()
            optimiser.step()
            losses.append(loss.item())
        return losses


def main(trial):
    gan = ray.remote(Gan).remote()
    losses = trial.drive(lambda _: gan.step.remote(), node_of("Gan"), worker_of("Gan"), gap=150)
    twin = Gan()
    same("losses", losses, [twin.step() for _ in losses])


if __name__ == "__main__":
    run(main)
