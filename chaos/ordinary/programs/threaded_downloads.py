"""A task fetches clips on a thread pool, and registers each from its main thread as it completes."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor, as_completed

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


def download(i):
    started = time.monotonic()
    time.sleep(random.uniform(0.05, 0.25))
    return i, os.urandom(8).hex(), time.monotonic() - started


@ray.remote
def mirror(ledger):
    clips = []
    with ThreadPoolExecutor(4) as pool:
        for future in as_completed([pool.submit(download, i) for i in range(220)]):
            clips.append(future.result())
            ray.get(ledger.add.remote(clips[-1]))
    return clips


def main(trial):
    ledger = Ledger.remote()
    clips = trial.finish(mirror.remote(ledger), ledger.size, node_of("mirror"), gap=40)
    same("clips", trial.get(ledger.read.remote()), clips)


if __name__ == "__main__":
    run(main)
