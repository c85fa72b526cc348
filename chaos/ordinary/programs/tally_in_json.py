"""A task reads, updates and rewrites a JSON file of totals after each evaluation."""

import json
import time

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def tally(path, ledger):
    for episode in range(300):
        totals = json.loads(path.read_text()) if path.exists() else {"episodes": 0}
        totals["episodes"] += 1
        path.with_suffix(".tmp").write_text(json.dumps(totals))
        path.with_suffix(".tmp").replace(path)
        time.sleep(0.04)
        ray.get(ledger.add.remote((episode, totals["episodes"])))


def main(trial):
    ledger, path = Ledger.remote(), trial.folder / "totals.json"
    trial.finish(tally.remote(path, ledger), ledger.size, node_of("tally"), gap=40)
    same("totals", trial.get(ledger.read.remote()), [(i, i + 1) for i in range(300)])
    assert json.loads(path.read_text()) == {"episodes": 300}


if __name__ == "__main__":
    run(main)
