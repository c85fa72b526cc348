"""A trainer reads a file of settings at every step, and its user edits the file as it runs."""

import itertools
import json
import os
from pathlib import Path

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


@ray.remote
class Trainer:
    def __init__(self, path):
        os.environ["RUN_SETTINGS"] = str(path)
        self.total = 0

    def step(self):
        rate = json.loads(Path(os.environ["RUN_SETTINGS"]).read_text())["rate"]
        self.total += rate
        return rate, self.total


def main(trial):
    path, draft = trial.folder / "settings.json", trial.folder / "draft.json"
    trainer = Trainer.remote(path)

    def step(i):
        draft.write_text(json.dumps({"rate": i}))
        draft.replace(path)
        return trainer.step.remote()

    rates, totals = zip(*trial.drive(step, node_of("Trainer"), worker_of("Trainer")), strict=True)
    same("totals", totals, itertools.accumulate(rates))
    assert all(rate >= i for i, rate in enumerate(rates)), "a step read settings older than its call"


if __name__ == "__main__":
    run(main)
