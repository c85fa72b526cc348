"""Teaches MuJoCo's cheetah to run, twice: undisturbed, and with a node killed half way. The two curves are equal.

    python examples/learn_to_run.py --plot curve.png

The method is augmented random search (Mania, Guy and Recht, 2018) on a linear policy. Each simulator is an actor whose
environment and generator carry over from one episode to the next, so a recovery that lost anything would show.
"""

import argparse
import time

import gymnasium
import numpy as np

import upwell as ray
from upwell.cluster_utils import Cluster

TASK = "HalfCheetah-v5"
NODES = 4
SIMULATORS = 16
ELITE = 8
NOISE = 0.03
STEP_SIZE = 0.02


@ray.remote
class Simulator:
    def __init__(self, seed, horizon):
        self.env = gymnasium.make(TASK, max_episode_steps=horizon)
        self.env.reset(seed=seed)
        self.random = np.random.default_rng(seed)

    def shape(self):
        return self.env.action_space.shape + self.env.observation_space.shape

    def explore(self, weights, mean, deviation):
        """Tries a random direction both ways. Returns it, both rewards and the moments of what was observed."""
        direction = self.random.standard_normal(weights.shape)
        observations = []
        rewards = [self.episode(weights + sign * NOISE * direction, mean, deviation, observations) for sign in (1, -1)]
        seen = np.array(observations)
        return direction, rewards, np.stack([np.ones_like(seen), seen, seen**2]).sum(axis=1)

    def episode(self, weights, mean, deviation, observations):
        (observation, _), total, is_over = self.env.reset(), 0.0, False
        while not is_over:
            observations.append(observation)
            action = np.clip(weights @ ((observation - mean) / deviation), -1, 1)
            observation, reward, terminated, truncated, _ = self.env.step(action)
            total, is_over = total + reward, terminated or truncated
        return total


def train(iterations, horizon, half_way):
    """Returns the mean reward of each iteration. `half_way` is called while the simulators are in mid-episode."""
    simulators = [Simulator.options(scheduling_strategy="SPREAD").remote(seed, horizon) for seed in range(SIMULATORS)]
    weights = np.zeros(ray.get(simulators[0].shape.remote()))
    mean, deviation, moments, curve = 0.0, 1.0, 0.0, []
    for iteration in range(iterations):
        trials = [simulator.explore.remote(weights, mean, deviation) for simulator in simulators]
        if iteration == iterations // 2:
            half_way()
        directions, rewards, seen = map(np.array, zip(*ray.get(trials), strict=True))

        elite = np.argsort(-rewards.max(axis=1))[:ELITE]
        gradient = np.tensordot(rewards[elite, 0] - rewards[elite, 1], directions[elite], axes=1) / ELITE
        weights = weights + STEP_SIZE * gradient / rewards[elite].std()
        count, total, squares = moments = moments + seen.sum(axis=0)
        mean = total / count
        deviation = np.sqrt(np.maximum(squares / count - mean**2, 1e-8))

        curve.append(float(rewards.mean()))
        if iteration % 20 == 0:
            print(f"  iteration {iteration:3}: mean reward {curve[-1]:.1f}", flush=True)
    return curve


def run(options, kill):
    cluster = Cluster()
    try:
        nodes = [cluster.add_node(num_cpus=options.cpus) for _ in range(NODES)]
        cluster.connect()
        began = time.monotonic()
        curve = train(options.iterations, options.horizon, nodes[-1].kill_all_processes if kill else lambda: None)
        alive = sum(node["Alive"] for node in ray.nodes())
        print(f"  reward {curve[-1]:.1f} after {time.monotonic() - began:.0f} s, with {alive} of {NODES} nodes left")
        return curve
    finally:
        cluster.shutdown()


def plot(calm, disturbed, path):
    from matplotlib.figure import Figure

    figure = Figure(figsize=(7, 3.6), layout="constrained")
    axes = figure.subplots()
    axes.plot(calm, color="#9ecae1", linewidth=5, label="undisturbed")
    axes.plot(disturbed, color="#08306b", linewidth=1, label="one node of four killed")
    axes.axvline(len(calm) // 2, color="#cb181d", linestyle=":", label="the kill")
    axes.set(title=TASK, xlabel=f"iteration, of {2 * SIMULATORS} episodes", ylabel="mean reward of an episode")
    axes.legend(frameon=False)
    figure.savefig(path, dpi=110)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--iterations", type=int, default=150)
    parser.add_argument("--horizon", type=int, default=1000, help="steps in an episode")
    parser.add_argument("--cpus", type=int, default=4, help="of each node")
    parser.add_argument("--plot", default="curve.png")
    options = parser.parse_args()

    print("Undisturbed:")
    calm = run(options, kill=False)
    print("With a node killed half way:")
    disturbed = run(options, kill=True)
    plot(calm, disturbed, options.plot)
    assert calm == disturbed, "the curves differ"
    assert calm[-1] > calm[0], "it learnt nothing"
    print(f"The curves are equal, bit for bit. See {options.plot}.")
