"""A long PyTorch trainer saves by renaming, keeps its three newest files, and reloads the oldest at times."""

import itertools
import os

import torch

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.long_runs import Monitor, compute, outlast
from chaos.ordinary.trial import run, same


def train(folder):
    folder.mkdir()
    torch.manual_seed(0)
    net = torch.nn.Linear(4, 4)
    optimiser = torch.optim.SGD(net.parameters(), 0.01, momentum=0.9)
    for step in itertools.count():
        optimiser.zero_grad()
        (net(torch.randn(8, 4)) - 1).square().mean().backward()
        optimiser.step()
        if step % 4 == 0:
            torch.save(net.state_dict(), folder / "next.tmp")
            os.replace(folder / "next.tmp", folder / f"{step:06}.pt")
            for old in sorted(folder.glob("*.pt"))[:-3]:
                old.unlink()
        if step % 15 == 14:
            net.load_state_dict(torch.load(min(folder.glob("*.pt"))))
        yield net.weight.sum().item()


@ray.remote
class Trainer:
    def fit(self, folder, monitor):
        for weight in train(folder):
            compute()
            if not ray.get(monitor.report.remote(weight)):
                return


def main(trial):
    monitor, folder, twin = Monitor.remote(), trial.folder / "run", trial.folder / "twin"
    _, told = outlast(
        trial, Trainer.remote().fit.remote(folder, monitor), monitor, node_of("Trainer"), worker_of("Trainer")
    )
    same("weights", told, itertools.islice(train(twin), len(told)))
    same("files", sorted(os.listdir(folder)), sorted(os.listdir(twin)))
    for name in os.listdir(twin):
        same(name, torch.load(folder / name)["weight"].numpy(), torch.load(twin / name)["weight"].numpy())


if __name__ == "__main__":
    run(main)
