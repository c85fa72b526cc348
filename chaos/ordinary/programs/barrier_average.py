"""Three tasks average their gradients in a threaded actor, where each call waits at a barrier for the others."""

import threading
import time

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


@ray.remote(max_concurrency=6)
class Reducer:
    def __init__(self):
        self.parts, self.means = {}, []
        self.barrier = threading.Barrier(3, action=self.combine)

    def combine(self):
        self.means.append(np.mean([self.parts.pop(rank) for rank in range(3)], axis=0))

    def average(self, rank, gradient):
        self.parts[rank] = gradient
        self.barrier.wait()
        return self.means[-1]

    def size(self):
        return len(self.means)


@ray.remote
def replica(reducer, rank):
    sent, got = np.random.default_rng().normal(size=(150, 100)), []
    for gradient in sent:
        time.sleep(0.05 + 0.01 * rank)
        got.append(ray.get(reducer.average.remote(rank, gradient)))
    return sent, got


def main(trial):
    reducer = Reducer.remote()
    replicas = [replica.remote(reducer, rank) for rank in range(3)]
    records = trial.finish(replicas, reducer.size, node_of("Reducer"), worker_of("Reducer"))
    for _, got in records:
        same("means", got, np.mean([sent for sent, _ in records], axis=0))
    assert trial.get(reducer.size.remote()) == 150


if __name__ == "__main__":
    run(main)
