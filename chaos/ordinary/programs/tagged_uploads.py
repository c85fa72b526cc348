"""A task's pool of threads tags each upload with its host, process and thread."""

import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def upload(ledger):
    def send(i):
        time.sleep(0.1)
        tag = f"{socket.gethostname()}/{os.getpid()}/{threading.current_thread().name}"
        return ray.get(ledger.add.remote((i, tag)))

    with ThreadPoolExecutor(3) as pool:
        return list(pool.map(send, range(400)))


def main(trial):
    ledger = Ledger.remote()
    places = trial.finish(upload.remote(ledger), ledger.size, node_of("upload"), gap=40)
    entries = trial.get(ledger.read.remote())
    assert len(entries) == 400, f"{len(entries)} uploads"
    same("places", [entries[place - 1][0] for place in places], range(400))


if __name__ == "__main__":
    run(main)
