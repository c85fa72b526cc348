"""A task reserves a placement group for three stages, which keep refs to their activations until the way back."""

import time

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same
from upwell.util.placement_group import placement_group, remove_placement_group
from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy


class Stage:
    def __init__(self, seed):
        self.weights, self.kept = np.random.default_rng(seed).normal(size=(64, 64)) / 8, {}

    def forward(self, batch, values):
        self.kept[batch] = ray.put(values)
        return np.tanh(values @ self.weights)

    def backward(self, batch, error):
        self.weights -= 1e-5 * ray.get(self.kept.pop(batch)).T @ error
        return error @ self.weights.T


def inputs(batch):
    return np.random.default_rng(batch).normal(size=(300, 64))


@ray.remote
def train(log):
    group = placement_group([{"CPU": 1}] * 3, strategy="SPREAD")
    ray.get(group.ready())
    places = [PlacementGroupSchedulingStrategy(group, index) for index in range(3)]
    stages = [ray.remote(Stage).options(scheduling_strategy=place).remote(seed) for seed, place in enumerate(places)]
    for batch in range(100):
        flow = inputs(batch)
        for method in [stage.forward for stage in stages] + [stage.backward for stage in reversed(stages)]:
            flow = method.remote(batch, flow)
        ray.get(log.add.remote(ray.get(flow).sum()))
        time.sleep(0.08)
    remove_placement_group(group)


def main(trial):
    log = Ledger.remote()
    trial.finish(train.remote(log), log.size, node_of("train"), worker_of("Stage"))
    twins, expected = [Stage(seed) for seed in range(3)], []
    for batch in range(100):
        flow = inputs(batch)
        for method in [twin.forward for twin in twins] + [twin.backward for twin in reversed(twins)]:
            flow = method(batch, flow)
        expected.append(flow.sum())
    same("errors", trial.get(log.read.remote()), expected)


if __name__ == "__main__":
    run(main)
