"""A task scores random grasps with the multiprocessing Pool, and reports them in the order that they finish."""

import random
import time

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same
from upwell.util.multiprocessing import Pool


def score(grasp):
    time.sleep(random.uniform(0.05, 0.2))
    return grasp, random.gauss(grasp, 1)


@ray.remote
def survey(ledger):
    scores = []
    with Pool(3) as pool:
        for result in pool.imap_unordered(score, np.random.rand(200).tolist(), chunksize=1):
            scores.append(result)
            ray.get(ledger.add.remote(result))
    return scores


def main(trial):
    ledger = Ledger.remote()
    scores = trial.finish(survey.remote(ledger), ledger.size, node_of("survey"), gap=30)
    same("scores", trial.get(ledger.read.remote()), scores)
    assert len(dict(scores)) == 200, "a grasp was lost"


if __name__ == "__main__":
    run(main)
