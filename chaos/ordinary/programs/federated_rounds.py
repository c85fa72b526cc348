"""A server actor samples its named clients, averages what they train, and streams each round to its caller."""

import itertools
import random
import time

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


@ray.remote(num_cpus=0)
class Client:
    def __init__(self):
        self.data, self.rounds = np.random.randn(100, 5), []

    def train(self, number, weights):
        self.rounds.append(number)
        time.sleep(0.03)
        return weights + 0.1 * (self.data[np.random.choice(100, 10)].mean(0) - weights)

    def read(self):
        return self.rounds


def client(name):
    return Client.options(name=name, get_if_exists=True, lifetime="detached").remote()


@ray.remote
class Server:
    def __init__(self):
        self.weights, self.number = np.zeros(5), 0

    def rounds(self, count):
        for _ in range(count):
            chosen, before = random.sample(["ward", "clinic", "lab", "home"], 2), self.weights
            self.weights = np.mean(ray.get([client(name).train.remote(self.number, before) for name in chosen]), 0)
            self.number += 1
            yield chosen, before, self.weights


def main(trial):
    server, rounds = Server.remote(), []
    for session in range(6):
        for place, ref in enumerate(server.rounds.remote(40)):
            rounds.append(trial.get(ref))
            if place == 5 and session in (1, 3):
                trial.strike(node_of("Server") if session == 1 else worker_of("Server"))
    chosen, before, after = zip(*rounds, strict=True)
    same("rounds", [len(rounds)], [240])
    same("weights", before[1:], after[:-1])
    for name in set(itertools.chain(*chosen)):
        same(name, trial.get(client(name).read.remote()), [i for i, names in enumerate(chosen) if name in names])


if __name__ == "__main__":
    run(main)
