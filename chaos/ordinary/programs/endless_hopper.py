"""A sampler stays in one method, and steps a Gymnasium hopper until it is told to stop."""

import itertools

import gymnasium as gym

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.long_runs import Monitor, compute, outlast
from chaos.ordinary.trial import run, same


def hop():
    env = gym.make("Hopper-v5")
    env.reset(seed=1)
    env.action_space.seed(1)
    while True:
        observation, _, fell, timed_out, _ = env.step(env.action_space.sample())
        yield observation
        if fell or timed_out:
            env.reset()


@ray.remote
class Sampler:
    def sample(self, monitor):
        for observation in hop():
            compute()
            if not ray.get(monitor.report.remote(observation)):
                return


def main(trial):
    monitor = Monitor.remote()
    _, told = outlast(trial, Sampler.remote().sample.remote(monitor), monitor, node_of("Sampler"), node_of("Sampler"))
    same("observations", told, itertools.islice(hop(), len(told)))


if __name__ == "__main__":
    run(main)
