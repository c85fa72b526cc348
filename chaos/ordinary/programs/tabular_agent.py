"""A Q-learner keeps a table of arrays by state, and explores an unseeded slippery lake."""

import collections
import random

import gymnasium as gym
import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


@ray.remote
class Agent:
    def __init__(self):
        self.env = gym.make("FrozenLake-v1")
        self.q = collections.defaultdict(lambda: np.zeros(4))
        self.state, _ = self.env.reset()
        self.steps = []

    def step(self):
        action = self.env.action_space.sample() if random.random() < 0.5 else self.q[self.state].argmax()
        state, reward, ended, cut, _ = self.env.step(int(action))
        self.q[self.state][action] += 0.1 * (reward - 0.01 + self.q[state].max() - self.q[self.state][action])
        self.steps.append((self.state, action, state, self.q[self.state].copy()))
        self.state = self.env.reset()[0] if ended or cut else state
        return self.steps[-1]

    def history(self):
        return self.steps


def main(trial):
    agent = Agent.remote()
    replies = trial.drive(lambda _: agent.step.remote(), node_of("Agent"), worker_of("Agent"))
    same("steps", trial.get(agent.history.remote()), replies)


if __name__ == "__main__":
    run(main)
