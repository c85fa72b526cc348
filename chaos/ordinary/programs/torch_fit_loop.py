"""One long task trains a network with dropout, batch norm, a shuffling loader and a schedule."""

import itertools

import torch

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.long_runs import Monitor, compute, outlast
from chaos.ordinary.trial import run, same


def losses():
    torch.manual_seed(3)
    nn = torch.nn
    net = nn.Sequential(nn.Linear(8, 32), nn.BatchNorm1d(32), nn.Dropout(0.2), nn.Linear(32, 1))
    optimiser = torch.optim.AdamW(net.parameters())
    schedule = torch.optim.lr_scheduler.CosineAnnealingWarmRestarts(optimiser, 50)
    loader = torch.utils.data.DataLoader(torch.randn(512, 8), batch_size=16, shuffle=True)
    while True:
        for batch in loader:
            loss = (net(batch)[:, 0] - batch.sum(1)).square().mean()
            optimiser.zero_grad()
            loss.backward()
            optimiser.step()
            schedule.step()
            yield loss.item()


@ray.remote
def fit(monitor):
    for loss in losses():
        compute()
        if not ray.get(monitor.report.remote(loss)):
            return


def main(trial):
    monitor = Monitor.remote()
    _, told = outlast(trial, fit.remote(monitor), monitor, node_of("fit"), worker_of("fit"))
    same("losses", told, itertools.islice(losses(), len(told)))


if __name__ == "__main__":
    run(main)
