"""A sampler steps a vector of MuJoCo environments, whose own pickles hold only their constructors' arguments."""

import gymnasium as gym

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


class Sampler:
    def __init__(self):
        envs = gym.make_vec("HalfCheetah-v5", 2, vectorization_mode="sync", max_episode_steps=45)
        self.envs = gym.wrappers.vector.NormalizeReward(gym.wrappers.vector.NormalizeObservation(envs))
        self.envs.reset(seed=1)
        self.envs.action_space.seed(2)

    def sample(self):
        return [self.envs.step(self.envs.action_space.sample())[:4] for _ in range(4)]


def main(trial):
    sampler = ray.remote(Sampler).remote()
    told = trial.drive(lambda _: sampler.sample.remote(), node_of("Sampler"), worker_of("Sampler"), gap=200)
    twin = Sampler()
    same("steps", told, [twin.sample() for _ in told])


if __name__ == "__main__":
    run(main)
