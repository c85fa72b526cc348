"""A generator streams unseeded episodes, with Gymnasium's statistics, and tells a counter of each."""

import time

import gymnasium as gym

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def episodes(counter, count):
    env = gym.wrappers.RecordEpisodeStatistics(gym.make("CartPole-v1"))
    for number in range(count):
        observation, info = env.reset()
        frames = [observation]
        while "episode" not in info:
            observation, _, _, _, info = env.step(env.action_space.sample())
            frames.append(observation)
        time.sleep(0.08)
        counter.add.remote((number, len(frames), frames[-1]))
        yield {"number": number, "frames": frames, "statistics": info["episode"]}


def main(trial):
    counter, read = Ledger.remote(), []
    for ref in episodes.remote(counter, 200):
        read.append(trial.get(ref))
        if len(read) == 15:
            trial.strike(node_of("episodes"))
    same("numbers", [episode["number"] for episode in read], range(200))
    trial.wait_until(lambda: trial.get(counter.size.remote()) >= 200)
    expected = [(episode["number"], len(episode["frames"]), episode["frames"][-1]) for episode in read]
    same("episodes", trial.get(counter.read.remote()), expected)


if __name__ == "__main__":
    run(main)
