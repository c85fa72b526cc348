"""A recorder writes every twenty episodes to a compressed file, numbered by how many its folder holds."""

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


@ray.remote
class Recorder:
    def __init__(self, folder):
        self.folder, self.episodes = folder, []

    def add(self, episode):
        self.episodes.append(episode)
        if len(self.episodes) == 20:
            self.flush()
        return len(self.episodes)

    def flush(self):
        if self.episodes:
            number = len(list(self.folder.glob("*.npz")))
            np.savez_compressed(self.folder / f"{number:05}.npz", episodes=np.stack(self.episodes))
            self.episodes = []


def main(trial):
    recorder = Recorder.remote(trial.folder)
    replies = trial.drive(lambda i: recorder.add.remote(np.full((50, 6), i)), node_of("Recorder"), gap=200)
    trial.get(recorder.flush.remote())
    same("replies", replies, [(i + 1) % 20 for i in range(len(replies))])
    stored = [episode[0, 0] for file in sorted(trial.folder.glob("*.npz")) for episode in np.load(file)["episodes"]]
    same("episodes", stored, range(len(replies)))


if __name__ == "__main__":
    run(main)
