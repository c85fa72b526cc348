"""Three tasks push noisy gradients to two shards of a parameter server, each of which runs Adam in place."""

import time

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


class Shard:
    def __init__(self):
        self.flat = np.zeros(600)
        self.layers = {"w": self.flat[:500].reshape(20, 25), "b": self.flat[500:]}
        self.m, self.v, self.pushes = np.zeros(600), np.zeros(600), []

    def push(self, tag, gradient):
        self.pushes.append(tag)
        self.m += 0.1 * (gradient - self.m)
        self.v += 0.001 * (gradient**2 - self.v)
        self.flat -= 0.01 * self.m / (np.sqrt(self.v) + 1e-8)
        return len(self.pushes)

    def pull(self):
        return self.layers

    def count(self):
        return len(self.pushes)


@ray.remote
def train(rank, shards):
    sent = []
    for step in range(350):
        pulled = ray.get([shard.pull.remote() for shard in shards])
        gradients = [np.concatenate([p["w"].ravel(), p["b"]]) - 1 + np.random.randn(600) for p in pulled]
        places = ray.get([s.push.remote((rank, step), g) for s, g in zip(shards, gradients, strict=True)])
        sent.append((places, gradients))
        time.sleep(0.03)
    return sent


def main(trial):
    shards = [ray.remote(Shard).remote() for _ in range(2)]
    refs = [train.remote(rank, shards) for rank in range(3)]
    sent = trial.finish(refs, shards[0].count, node_of("Shard"), worker_of("train"), gap=100)
    for index, shard in enumerate(shards):
        pushes = sorted((places[index], gradients[index].tolist()) for one in sent for places, gradients in one)
        same("places", [place for place, _ in pushes], range(1, 1051))
        twin = Shard()
        for place, gradient in pushes:
            twin.push(place, np.array(gradient))
        same("weights", [trial.get(shard.pull.remote())], [twin.pull()])


if __name__ == "__main__":
    run(main)
