"""Logistic regression by asynchronous gradient descent: workers pull weights from an actor, and push gradients to it.

Each push takes effect exactly once, even if the worker's machine or the server's dies.
"""

import numpy as np

import upwell as ray

FEATURES = 20
WORKERS = 4
STEPS = 100
BATCH = 64
LEARNING_RATE = 0.5
TRUTH = np.random.default_rng(0).standard_normal(FEATURES)


def examples(random, count):
    points = random.standard_normal((count, FEATURES))
    return points, points @ TRUTH > 0


@ray.remote
class ParameterServer:
    def __init__(self):
        self.weights = np.zeros(FEATURES)
        self.updates = 0

    def push(self, gradient):
        self.weights -= LEARNING_RATE * gradient
        self.updates += 1

    def pull(self):
        return self.weights, self.updates


@ray.remote
def work(server, seed):
    random = np.random.default_rng(seed)
    for _ in range(STEPS):
        weights, _ = ray.get(server.pull.remote())
        points, labels = examples(random, BATCH)
        pushed = server.push.remote(points.T @ (1 / (1 + np.exp(-points @ weights)) - labels) / BATCH)
    ray.get(pushed)


if __name__ == "__main__":
    server = ParameterServer.remote()
    ray.get([work.remote(server, seed) for seed in range(1, WORKERS + 1)])
    weights, updates = ray.get(server.pull.remote())
    points, labels = examples(np.random.default_rng(WORKERS + 1), 10_000)
    accuracy = np.mean((points @ weights > 0) == labels)
    print(f"{accuracy:.1%} right after {updates} updates")
    assert updates == WORKERS * STEPS and accuracy > 0.95
