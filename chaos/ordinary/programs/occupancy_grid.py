"""A task adds each scan to a grid of 32 MB, which is mapped from a file."""

import time

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def survey(path, ledger):
    grid = np.lib.format.open_memmap(path, mode="r+")
    for scan in range(100):
        time.sleep(0.1)
        grid[scan % 10 * 200, :100] += 1
        ray.get(ledger.add.remote(grid[scan % 10 * 200, 0]))
    grid.flush()


def main(trial):
    ledger, path = Ledger.remote(), trial.folder / "grid.npy"
    np.save(path, np.zeros((2000, 2000)))
    trial.finish(survey.remote(path, ledger), ledger.size, node_of("survey"), worker_of("survey"))
    same("counts", trial.get(ledger.read.remote()), [scan // 10 + 1 for scan in range(100)])
    same("total", [np.load(path).sum()], [10_000])


if __name__ == "__main__":
    run(main)
