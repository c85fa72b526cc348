"""A recorder appends noisy frames to a memory-mapped NumPy file, and keeps a count of visits in another."""

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same


@ray.remote
class Recorder:
    def __init__(self, folder):
        self.frames = np.lib.format.open_memmap(folder / "frames.npy", "w+", np.float32, (20_000, 8))
        self.visits = np.memmap(folder / "visits.bin", np.int64, "w+", shape=(7,))
        self.size = 0

    def record(self, cell):
        self.frames[self.size] = np.random.randn(8)
        self.visits[cell] += 1
        self.size += 1
        return self.frames[self.size - 1].tolist(), int(self.visits[cell])

    def flush(self):
        self.frames.flush()


def main(trial):
    recorder = Recorder.remote(trial.folder)
    replies = trial.drive(lambda i: recorder.record.remote(i % 7), node_of("Recorder"))
    trial.get(recorder.flush.remote())
    same("visits", [count for _, count in replies], [i // 7 + 1 for i in range(len(replies))])
    same("frames", np.load(trial.folder / "frames.npy")[: len(replies)].tolist(), [frame for frame, _ in replies])


if __name__ == "__main__":
    run(main)
