"""Steps a second of `ActorVectorEnv`, beside Gymnasium's own two: python -m benchmarks.vector_env."""

import argparse
import contextlib
import functools
import statistics
import time

import gymnasium
from gymnasium.vector import AsyncVectorEnv, SyncVectorEnv

import upwell
from upwell.cluster_utils import Cluster
from upwell.util.gymnasium import ActorVectorEnv

TASKS = "CartPole-v1", "HalfCheetah-v5", "Humanoid-v5"
ROUNDS = 3


def rate(envs, seconds):
    with contextlib.closing(envs):
        envs.reset(seed=0)
        envs.action_space.seed(0)
        steps, began = 0, time.monotonic()
        while (elapsed_s := time.monotonic() - began) < seconds:
            envs.step(envs.action_space.sample())
            steps += envs.num_envs
        return steps / elapsed_s


def on_one_node(makers, options):
    with upwell.init("local", num_cpus=options.cores, log_to_driver=False):
        return rate(ActorVectorEnv(makers), options.seconds)


def on_a_cluster(makers, options):
    """Each step is saved on three nodes, in memory, before it is shown."""
    cluster = Cluster(initialize_head=True, head_node_args={"num_cpus": options.cores / 2})
    try:
        cluster.add_node(num_cpus=options.cores / 2)
        upwell.init(cluster.address, log_to_driver=False)
        return rate(ActorVectorEnv(makers), options.seconds)
    finally:
        cluster.shutdown()


CONTENDERS = {
    "SyncVectorEnv": lambda makers, options: rate(SyncVectorEnv(makers), options.seconds),
    "AsyncVectorEnv": lambda makers, options: rate(AsyncVectorEnv(makers), options.seconds),
    "ActorVectorEnv, one node": on_one_node,
    "ActorVectorEnv, cluster": on_a_cluster,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--envs", type=int, default=64)
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--seconds", type=float, default=2)
    options = parser.parse_args()
    for task in TASKS:
        makers = [functools.partial(gymnasium.make, task)] * options.envs
        rounds = [[measure(makers, options) for measure in CONTENDERS.values()] for _ in range(ROUNDS)]
        for name, rates in zip(CONTENDERS, zip(*rounds, strict=True), strict=True):
            print(f"{task:15} {name:25} {statistics.median(rates):9,.0f}  ({min(rates):,.0f} to {max(rates):,.0f})")


if __name__ == "__main__":
    main()
