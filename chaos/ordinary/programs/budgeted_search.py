"""A random search draws from SciPy, names its trials by date and UUID, and stops when its time is up."""

import logging
import time
import uuid
from datetime import date

from scipy import stats

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def score(config):
    time.sleep(0.05)
    return -abs(config["rate"] - 0.01) - config["dropout"]


@ray.remote
def search(board, seconds):
    began, tried = time.perf_counter(), []
    while time.perf_counter() - began < seconds:
        config = {"rate": stats.loguniform(1e-4, 1).rvs(), "dropout": stats.beta(2, 5).rvs()}
        name = f"{date.today():%Y%m%d}-{uuid.uuid4().hex[:6]}"
        tried.append((name, config, ray.get(score.remote(config)), time.perf_counter() - began))
        logging.getLogger("search").info("tried %s", name)
        ray.get(board.add.remote(tried[-1]))
    return tried


def main(trial):
    board = Ledger.remote()
    tried = trial.finish(search.remote(board, 25), board.size, node_of("search"), worker_of("search"))
    same("trials", trial.get(board.read.remote()), tried)


if __name__ == "__main__":
    run(main)
