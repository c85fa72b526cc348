"""Asynchronous PPO on MuJoCo, written for Ray and with no code for failures. It needs three CPUs beside its simulators.

    upwell submit --name ppo-3 --working-dir examples/ppo -m train --out /shared/ppo-3
    upwell logs ppo-3 -f
    tensorboard --logdir /shared/ppo-3

The simulators never wait for the learner, so their policy is an update or two old. `upwell run train.py` runs it here.
"""

import argparse
import os
import time

import ray
from ray.util.metrics import Gauge
from torch.utils.tensorboard import SummaryWriter
from workers import InferenceServer, Learner, Simulator, evaluate


def parse_settings():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--out", required=True, help="for TensorBoard's events and the checkpoints, on a disk that all nodes have")
    add("--env", default="Hopper-v5")
    add("--updates", type=int, default=200)
    add("--simulators", type=int, default=3)
    add("--envs", type=int, default=32, help="in each simulator")
    add("--horizon", type=int, default=32, help="steps in a fragment")
    add("--batch-wait-ms", type=float, default=2, help="for more simulators to ask for actions")
    add("--width", type=int, default=64)
    add("--lr", type=float, default=1e-3)
    add("--epochs", type=int, default=4)
    add("--minibatch", type=int, default=256)
    add("--evaluate-every", type=int, default=10, help="updates between evaluations, and between checkpoints")
    add("--episodes", type=int, default=2, help="in an evaluation")
    add("--seed", type=int, default=0)
    settings = parser.parse_args()
    settings.out = os.path.abspath(settings.out)
    return settings


class Rollouts:
    """Keeps every simulator busy."""

    def __init__(self, simulators):
        self.running = {simulator.rollout.remote(): simulator for simulator in simulators}

    def take(self):
        [ready], _ = ray.wait(list(self.running))
        simulator = self.running.pop(ready)
        self.running[simulator.rollout.remote()] = simulator
        return ready


def main():
    settings = parse_settings()
    ray.init()
    board, score = SummaryWriter(settings.out), Gauge("evaluation_score", "Of the latest policy to be evaluated")
    learner = Learner.remote(settings)
    server = InferenceServer.remote(settings, learner.weights.remote())
    rollouts = Rollouts([Simulator.remote(settings, number, server) for number in range(settings.simulators)])
    evaluations, saves = {}, []

    def report_evaluations(timeout):
        for ready in ray.wait(list(evaluations), num_returns=len(evaluations), timeout=timeout)[0]:
            samples, result = evaluations.pop(ready), ray.get(ready)
            board.add_scalar("evaluation/score", result, samples)
            score.set(result)
            print(f"evaluation after {samples} samples: {result:.1f}")

    for update in range(1, settings.updates + 1):
        updated = learner.update.remote(*(rollouts.take() for _ in range(settings.simulators)))
        weights = learner.weights.remote()
        server.set_weights.remote(weights, update)
        samples, figures = ray.get(updated)
        if update == 1:  # Starting the actors is left out of the rate.
            first_samples, began = samples, time.perf_counter()
        for name, value in figures.items():
            board.add_scalar(f"train/{name}", value, samples)
        print(f"update {update}: {samples} samples,", ", ".join(f"{name} {it:.3f}" for name, it in figures.items()))
        if update % settings.evaluate_every == 0 or update == settings.updates:
            evaluations[evaluate.remote(settings, weights)] = samples
            saves.append(learner.save.remote(settings.out))
        if evaluations:
            report_evaluations(timeout=0)
    rate = (samples - first_samples) / (time.perf_counter() - began)
    if evaluations:
        report_evaluations(timeout=None)
    ray.get(saves)
    board.close()
    print(f"done: {samples} samples, at {rate:.0f} a second")


if __name__ == "__main__":
    main()
