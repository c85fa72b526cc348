"""A buffer of 16 MB takes frames from three tasks, while a learner samples it with an unseeded generator."""

import time

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


@ray.remote
class Buffer:
    def __init__(self):
        self.frames, self.priorities = np.zeros((4096, 1024), np.float32), np.zeros(4096)
        self.draws, self.filled, self.rng = np.zeros(4096, int), 0, np.random.default_rng()

    def add(self, frame):
        self.frames[self.filled], self.priorities[self.filled] = frame, 1
        self.filled += 1
        return self.filled - 1

    def sample(self):
        slots = self.rng.choice(4096, 8, p=self.priorities / self.priorities.sum())
        np.add.at(self.draws, slots, 1)
        self.priorities[slots] *= 0.9
        return slots, self.frames[slots, 0]

    def contents(self):
        return self.frames[: self.filled, 0], self.draws


@ray.remote
def explore(buffer):
    added = {}
    for _ in range(200):
        frame = np.random.rand(1024).astype(np.float32)
        added[ray.get(buffer.add.remote(frame))] = frame[0]
        time.sleep(0.05)
    return added


def main(trial):
    buffer = Buffer.remote()
    added = {trial.get(buffer.add.remote(np.zeros(1024))): 0}
    explorers = [explore.remote(buffer) for _ in range(3)]
    told = trial.drive(lambda _: buffer.sample.remote(), node_of("Buffer"), node_of("Buffer"))
    for part in trial.get(explorers):
        added |= part
    frames, draws = trial.get(buffer.contents.remote())
    same("frames", enumerate(frames), sorted(added.items()))
    same("draws", draws, np.bincount(np.concatenate([slots for slots, _ in told]), minlength=4096))
    same("samples", [values for _, values in told], [frames[slots] for slots, _ in told])


if __name__ == "__main__":
    run(main)
