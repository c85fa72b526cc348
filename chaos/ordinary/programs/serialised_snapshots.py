"""A task trains a small network, and publishes snapshots as the bytes of torch.save with a dated summary."""

import io
import time

import torch

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def train(ledger):
    net = torch.nn.Sequential(torch.nn.Conv1d(1, 4, 3), torch.nn.Dropout(), torch.nn.Flatten(), torch.nn.LazyLinear(1))
    net(torch.zeros(1, 1, 8))
    optimiser, snapshots = torch.optim.RMSprop(net.parameters()), []
    for step in range(160):
        optimiser.zero_grad()
        loss = net(torch.randn(8, 1, 8)).square().mean()
        loss.backward()
        optimiser.step()
        buffer = io.BytesIO()
        torch.save(net.state_dict(), buffer)
        snapshots.append((f"{time.strftime('%H:%M:%S')} step {step} loss {loss.item()}", buffer.getvalue()))
        ray.get(ledger.add.remote(snapshots[-1]))
        time.sleep(0.05)
    return snapshots


def main(trial):
    ledger = Ledger.remote()
    snapshots = trial.finish(train.remote(ledger), ledger.size, node_of("train"), gap=30)
    same("snapshots", trial.get(ledger.read.remote()), snapshots)


if __name__ == "__main__":
    run(main)
