"""A task takes whichever simulations finish within a timeout, cancels the others, and reports the batch."""

import random
import time

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def simulate(seed):
    time.sleep(random.expovariate(25))
    return seed, random.random()


@ray.remote
def collect(ledger):
    batches = []
    for step in range(150):
        refs = [simulate.remote(4 * step + i) for i in range(4)]
        ready, late = ray.wait(refs, num_returns=4, timeout=0.07)
        for ref in late:
            ray.cancel(ref)
        batches.append(ray.get(ready))
        ray.get(ledger.add.remote(batches[-1]))
    return batches


def main(trial):
    ledger = Ledger.remote()
    batches = trial.finish(collect.remote(ledger), ledger.size, node_of("collect"), worker_of("collect"), gap=20)
    same("batches", trial.get(ledger.read.remote()), batches)


if __name__ == "__main__":
    run(main)
