"""Two tasks share out scenes by creating a lock file for each, exclusively."""

import itertools
import time

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def render(folder, ledger):
    mine = []
    for scene in range(400):
        try:
            (folder / f"{scene}.lock").touch(exist_ok=False)
        except FileExistsError:
            continue
        time.sleep(0.06)
        ray.get(ledger.add.remote(scene))
        mine.append(scene)
    return mine


def main(trial):
    ledger = Ledger.remote()
    shares = trial.finish(
        [render.remote(trial.folder, ledger) for _ in range(2)], ledger.size, node_of("render"), gap=40
    )
    same("scenes", sorted(trial.get(ledger.read.remote())), range(400))
    same("shares", sorted(itertools.chain(*shares)), range(400))


if __name__ == "__main__":
    run(main)
