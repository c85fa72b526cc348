"""A task follows a growing log through one open handle, as tail does, and passes each line on."""

import time

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def follow(path, ledger):
    with path.open() as file:
        while (line := file.readline()) != "end\n":
            if line:
                ray.get(ledger.add.remote(int(line)))
            else:
                time.sleep(0.02)


def main(trial):
    ledger, path = Ledger.remote(), trial.folder / "robot.log"
    path.touch()
    follower = follow.remote(path, ledger)
    with path.open("a", buffering=1) as file:
        told = trial.drive(lambda i: file.write(f"{i}\n") and ledger.size.remote(), node_of("follow"), gap=200)
        file.write("end\n")
    trial.get(follower)
    same("lines", trial.get(ledger.read.remote()), range(len(told)))


if __name__ == "__main__":
    run(main)
