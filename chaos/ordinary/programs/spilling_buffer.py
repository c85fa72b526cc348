"""A replay buffer with a large table spills blocks to files, and takes the oldest back and deletes it."""

import collections
import os
import pickle
import uuid

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.long_runs import compute
from chaos.ordinary.trial import run, same


@ray.remote
class Buffer:
    def __init__(self, folder):
        self.folder, self.table, self.spilled = folder, np.random.rand(300_000), collections.deque()

    def swap(self, i):
        path = self.folder / f"{uuid.uuid4()}.pkl"
        path.write_bytes(pickle.dumps([i] * 100))
        self.spilled.append(path)
        if len(self.spilled) <= 5:
            return None
        oldest = self.spilled.popleft()
        block = pickle.loads(oldest.read_bytes())
        oldest.unlink()
        compute(0.01)
        return block[0]


def main(trial):
    told = trial.drive(Buffer.remote(trial.folder).swap.remote, node_of("Buffer"), worker_of("Buffer"))
    same("blocks", told, [None] * 5 + list(range(len(told) - 5)))
    assert len(os.listdir(trial.folder)) == 5, f"{len(os.listdir(trial.folder))} files are left"


if __name__ == "__main__":
    run(main)
