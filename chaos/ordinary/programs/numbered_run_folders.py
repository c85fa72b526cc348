"""A sweep gives each trial the first run folder that does not exist yet, and copies its settings there."""

import itertools
import shutil
import time

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def sweep(root, ledger):
    for rate in range(150):
        folder = next(path for n in itertools.count() if not (path := root / f"run{n}").exists())
        shutil.copytree(root / "template", folder)
        time.sleep(0.08)
        (folder / "rate").write_text(str(rate))
        ray.get(ledger.add.remote(folder.name))


def main(trial):
    (trial.folder / "template").mkdir()
    (trial.folder / "template/settings").write_text("gamma: 0.99")
    ledger = Ledger.remote()
    trial.finish(sweep.remote(trial.folder, ledger), ledger.size, node_of("sweep"), gap=20)
    same("folders", trial.get(ledger.read.remote()), [f"run{n}" for n in range(150)])
    same("rates", [(trial.folder / f"run{n}/rate").read_text() for n in range(150)], map(str, range(150)))


if __name__ == "__main__":
    run(main)
