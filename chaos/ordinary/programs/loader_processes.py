"""A task trains from a DataLoader with two worker processes and random augmentation, and reports each loss."""

import random
import time

import torch

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


class Images(torch.utils.data.Dataset):
    def __len__(self):
        return 480

    def __getitem__(self, index):
        image = torch.full((8,), index / 480) + 0.05 * torch.randn(8)
        return -image if random.random() < 0.5 else image


@ray.remote
def fit(report):
    net, losses = torch.nn.Linear(8, 8), []
    optimizer = torch.optim.SGD(net.parameters(), 0.1)
    for images in torch.utils.data.DataLoader(Images(), batch_size=4, shuffle=True, num_workers=2):
        loss = (net(images) - images).square().mean()
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        losses.append(loss.item())
        ray.get(report.add.remote(losses[-1]))
        time.sleep(0.08)
    return losses


def main(trial):
    report = Ledger.remote()
    losses = trial.finish(fit.remote(report), report.size, node_of("fit"))
    same("losses", trial.get(report.read.remote()), losses)


if __name__ == "__main__":
    run(main)
