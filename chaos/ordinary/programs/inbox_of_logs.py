"""A task walks a folder of robot logs, reports each one's mean, and moves it to a folder of those done."""

import shutil
import time

import pandas as pd

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def ingest(inbox, done, ledger):
    count = 0
    for path in sorted(inbox.glob("*.csv")):
        ray.get(ledger.add.remote((path.name, pd.read_csv(path).torque.mean())))
        shutil.move(path, done / path.name)
        count += 1
        time.sleep(0.04)
    return count


def main(trial):
    inbox, done, ledger = trial.folder / "inbox", trial.folder / "done", Ledger.remote()
    inbox.mkdir()
    done.mkdir()
    for i in range(200):
        (inbox / f"{i:03}.csv").write_text(f"torque\n{i}\n{i + 2}\n")
    count = trial.finish(ingest.remote(inbox, done, ledger), ledger.size, node_of("ingest"), gap=30)
    same("logs", trial.get(ledger.read.remote()), [(f"{i:03}.csv", i + 1) for i in range(200)])
    same("counts", [count, len(list(done.iterdir()))], [200, 200])


if __name__ == "__main__":
    run(main)
