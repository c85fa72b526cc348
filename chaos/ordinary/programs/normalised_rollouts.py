"""A rollout worker samples a PyTorch policy in an unseeded CartPole, behind Gymnasium's normalising wrappers."""

import gymnasium as gym
import torch

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


def make_env():
    return gym.wrappers.NormalizeReward(gym.wrappers.NormalizeObservation(gym.make("CartPole-v1")))


@ray.remote
class Roller:
    def __init__(self):
        self.env = make_env()
        self.observation, _ = self.env.reset()
        self.policy = torch.nn.Sequential(torch.nn.Linear(4, 16), torch.nn.Tanh(), torch.nn.Linear(16, 2))

    def seed(self):
        return self.env.unwrapped.np_random_seed

    @torch.no_grad()
    def sample(self):
        steps = []
        for _ in range(16):
            logits = self.policy(torch.as_tensor(self.observation, dtype=torch.float32))
            action = torch.distributions.Categorical(logits=logits).sample().item()
            self.observation, reward, ended, cut, _ = self.env.step(action)
            steps.append((action, self.observation, reward))
            if ended or cut:
                self.observation, _ = self.env.reset()
        return steps


def main(trial):
    roller = Roller.remote()
    twin = make_env()
    twin.reset(seed=trial.get(roller.seed.remote()))
    batches = trial.drive(lambda _: roller.sample.remote(), node_of("Roller"), worker_of("Roller"), gap=150)
    steps, expected = [step for batch in batches for step in batch], []
    for action, _, _ in steps:
        observation, reward, ended, cut, _ = twin.step(action)
        expected.append((action, observation, reward))
        if ended or cut:
            twin.reset()
    same("steps", steps, expected)


if __name__ == "__main__":
    run(main)
