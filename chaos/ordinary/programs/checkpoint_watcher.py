"""An evaluator task polls a folder for the newest weights that a trainer has saved, and scores each once."""

import os
import time

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
class Trainer:
    def __init__(self, folder):
        self.folder, self.steps = folder, 0

    def step(self):
        self.steps += 1
        if self.steps % 5 == 0:
            np.save(self.folder / "partial.npy", np.full(2000, self.steps))
            os.replace(self.folder / "partial.npy", self.folder / f"step-{self.steps:06}.npy")
        return self.steps


@ray.remote
def watch(folder, ledger):
    scores = {}
    while not (folder / "DONE").exists():
        newest = max(folder.glob("step-*.npy"), key=os.path.getmtime, default=None)
        if newest and newest.name not in scores:
            scores[newest.name] = np.load(newest).mean() + np.random.rand()
            ray.get(ledger.add.remote((newest.name, scores[newest.name])))
        time.sleep(0.08)
    return list(scores.items())


def main(trial):
    trainer, ledger = Trainer.remote(trial.folder), Ledger.remote()
    watcher = watch.remote(trial.folder, ledger)
    steps = trial.drive(lambda _: trainer.step.remote(), node_of("watch"), gap=200)
    (trial.folder / "DONE").touch()
    scores = trial.get(watcher)
    same("steps", steps, range(1, len(steps) + 1))
    same("scores", trial.get(ledger.read.remote()), scores)


if __name__ == "__main__":
    run(main)
