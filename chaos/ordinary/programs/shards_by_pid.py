"""A writer appends each transition to a file that is named after its PID, and the driver merges the files."""

import os
import time

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def record(folder, ledger):
    for step in range(300):
        time.sleep(0.04)
        with (folder / f"worker-{os.getpid()}.txt").open("a") as file:
            print(step, file=file)
        ray.get(ledger.add.remote(step))


def main(trial):
    ledger = Ledger.remote()
    trial.finish(record.remote(trial.folder, ledger), ledger.size, node_of("record"), gap=60)
    same("steps", trial.get(ledger.read.remote()), range(300))
    # A task's writes may be repeated, but none may be lost.
    same(
        "lines", sorted({int(line) for file in trial.folder.iterdir() for line in file.read_text().split()}), range(300)
    )


if __name__ == "__main__":
    run(main)
