"""A task computes noisy features only where its cache on disk lacks them, and reports each use."""

import os
import pickle
import random
import time

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def encode(scene):
    return np.random.randn(16) + scene


@ray.remote
def featurise(cache, ledger):
    used = []
    for _ in range(200):
        scene = random.randrange(80)
        path = cache / f"{scene}.pkl"
        if os.path.exists(path):
            features = pickle.loads(path.read_bytes())
        else:
            features = ray.get(encode.remote(scene))
            path.with_suffix(".tmp").write_bytes(pickle.dumps(features))
            path.with_suffix(".tmp").replace(path)
        used.append((scene, features))
        ray.get(ledger.add.remote(used[-1]))
        time.sleep(0.04)
    return used


def main(trial):
    ledger = Ledger.remote()
    used = trial.finish(featurise.remote(trial.folder, ledger), ledger.size, node_of("featurise"), gap=40)
    same("uses", trial.get(ledger.read.remote()), used)
    same("features", used, [(scene, dict(used)[scene]) for scene, _ in used])


if __name__ == "__main__":
    run(main)
