"""A loader's thread fills a bounded queue with shuffled indices, epoch after epoch."""

import itertools
import queue
import threading

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of
from chaos.ordinary.trial import run, same

SIZE = 25


@ray.remote
class Loader:
    def __init__(self):
        self.ready = queue.Queue(maxsize=4)
        threading.Thread(target=self.fill, daemon=True).start()

    def fill(self):
        for epoch in itertools.count():
            for index in np.random.permutation(SIZE):
                self.ready.put((epoch, int(index)))

    def take(self):
        return self.ready.get()


def main(trial):
    loader = Loader.remote()
    replies = trial.drive(lambda _: loader.take.remote(), node_of("Loader"))
    for epoch in range(len(replies) // SIZE):
        same("an epoch", sorted(replies[epoch * SIZE : (epoch + 1) * SIZE]), [(epoch, i) for i in range(SIZE)])


if __name__ == "__main__":
    run(main)
