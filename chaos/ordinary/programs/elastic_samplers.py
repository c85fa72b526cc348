"""A task sizes a pool of samplers by the cluster's cores, places them in a group, and reports their episodes."""

import time

import gymnasium as gym

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same
from upwell.util.actor_pool import ActorPool
from upwell.util.placement_group import placement_group, remove_placement_group
from upwell.util.scheduling_strategies import PlacementGroupSchedulingStrategy


@ray.remote(num_cpus=1)
class Sampler:
    def __init__(self):
        self.env, self.episodes = gym.make("Pendulum-v1"), 0

    def sample(self, i):
        self.env.reset()
        self.episodes += 1
        time.sleep(0.1)
        return i, sum(self.env.step(self.env.action_space.sample())[1] for _ in range(10))

    def count(self):
        return self.episodes


@ray.remote
def collect(ledger):
    size = int(ray.cluster_resources()["CPU"]) // 3
    group = placement_group([{"CPU": 1}] * size)
    ray.get(group.ready())
    samplers = [
        Sampler.options(scheduling_strategy=PlacementGroupSchedulingStrategy(group)).remote() for _ in range(size)
    ]
    returns = []
    for episode in ActorPool(samplers).map(lambda sampler, i: sampler.sample.remote(i), range(220)):
        returns.append(episode)
        ray.get(ledger.add.remote(episode))
    total = sum(ray.get([sampler.count.remote() for sampler in samplers]))
    remove_placement_group(group)
    return returns, total


def main(trial):
    ledger = Ledger.remote()
    returns, total = trial.finish(collect.remote(ledger), ledger.size, node_of("collect"), gap=30)
    same("returns", trial.get(ledger.read.remote()), returns)
    same("episodes", [total], [220])


if __name__ == "__main__":
    run(main)
