"""A task's three threads take clips from a queue, augment them at random and store them."""

import queue
import random
import threading
import time

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.ledger import Ledger
from chaos.ordinary.trial import run, same


@ray.remote
def ingest(store, clips):
    todo, stored = queue.Queue(8), {}

    def work():
        while (clip := todo.get()) is not None:
            time.sleep(0.1)
            stored[clip] = random.random()
            ray.get(store.add.remote((clip, stored[clip])))

    threads = [threading.Thread(target=work) for _ in range(3)]
    for thread in threads:
        thread.start()
    for clip in [*range(clips), None, None, None]:
        todo.put(clip)
    for thread in threads:
        thread.join()
    return stored


def main(trial):
    store = Ledger.remote()
    stored = trial.finish(ingest.remote(store, 300), store.size, node_of("ingest"))
    same("clips", sorted(trial.get(store.read.remote())), sorted(stored.items()))


if __name__ == "__main__":
    run(main)
