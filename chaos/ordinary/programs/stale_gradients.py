"""Asynchronous SGD: a task applies whichever gradients are ready, and sizes its window by what is free."""

import random
import time

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


@ray.remote
class Parameters:
    def __init__(self):
        self.weights, self.applied = np.zeros(50_000), []

    def apply(self, batch, gradient):
        self.weights -= 0.1 * gradient
        self.applied.append(batch)

    def current(self):
        return self.weights

    def size(self):
        return len(self.applied)

    def order(self):
        return self.applied


@ray.remote
def gradient(weights, batch):
    time.sleep(random.uniform(0.1, 0.3))
    return batch, weights - np.random.normal(1, 0.1, weights.shape)


@ray.remote
def coordinate(server, batches):
    todo, running, order, weights = list(range(batches)), [], [], np.zeros(50_000)
    while todo or running:
        while todo and len(running) < min(4, 2 + ray.available_resources().get("CPU", 0)):
            running.append(gradient.remote(server.current.remote(), todo.pop()))
        ready, running = ray.wait(running, num_returns=min(2, len(running)), timeout=0.1)
        for batch, value in ray.get(ready):
            server.apply.remote(batch, value)
            weights -= 0.1 * value
            order.append(batch)
    return order, weights


def main(trial):
    server = Parameters.remote()
    order, weights = trial.finish(coordinate.remote(server, 200), server.size, node_of("coordinate"))
    same("batches", sorted(order), range(200))
    same("order", trial.get(server.order.remote()), order)
    same("weights", [trial.get(server.current.remote())], [weights])


if __name__ == "__main__":
    run(main)
