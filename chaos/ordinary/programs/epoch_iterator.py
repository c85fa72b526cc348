"""An actor holds the iterator of a shuffled, unseeded DataLoader, and starts another when it runs out."""

import torch
from torch.utils.data import DataLoader, TensorDataset

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


@ray.remote
class Batches:
    def __init__(self):
        self.loader = DataLoader(TensorDataset(torch.arange(200)), batch_size=4, shuffle=True)
        self.iterator = iter(self.loader)

    def take(self):
        try:
            return next(self.iterator)[0]
        except StopIteration:
            self.iterator = iter(self.loader)
            return next(self.iterator)[0]


def main(trial):
    batches = Batches.remote()
    told = trial.drive(lambda _: batches.take.remote(), node_of("Batches"), worker_of("Batches"), gap=70)
    for first in range(0, len(told) - 49, 50):
        same("an epoch", sorted(torch.cat(told[first : first + 50]).tolist()), range(200))


if __name__ == "__main__":
    run(main)
