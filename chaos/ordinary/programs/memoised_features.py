"""A task caches features on disk with joblib, and has a child task compute those that it lacks."""

import time

import joblib
import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def extract(scene, ledger):
    ray.get(ledger.add.remote(scene))
    return np.full(1000, scene)


def features(scene, ledger):
    return ray.get(extract.remote(scene, ledger))


@ray.remote
def study(folder, ledger):
    cached = joblib.Memory(folder, verbose=0).cache(features, ignore=["ledger"])
    totals = []
    for step in range(120):
        time.sleep(0.08)
        totals.append(cached(step // 2, ledger).sum())
    return totals


def main(trial):
    ledger = Ledger.remote()
    totals = trial.finish(study.remote(trial.folder, ledger), ledger.size, node_of("study"), worker_of("study"), gap=5)
    same("totals", totals, [step // 2 * 1000 for step in range(120)])
    same("scenes", trial.get(ledger.read.remote()), range(60))


if __name__ == "__main__":
    run(main)
