# Bug R804: fixed.
"""A plain actor's reply shows the order in which Dask's threads finished. It takes no output snapshot, and dies in its
replay. It should keep the orders that it gave."""

import numpy as np
from tools.tallies import *


@ray.remote
class Racer:
    def __init__(self):
        self.orders = []

    def race(self):
        import dask

        def run(part):
            np.sort(np.random.default_rng(part).random(20_000))
            self.orders.append(part)

        dask.compute(*map(dask.delayed(run), range(6)), scheduler="threads", num_workers=3)
        return self.orders

    def read(self):
        return self.orders


def main():
    start()
    racer = Racer.remote()
    orders = get([racer.race.remote() for _ in range(5)])[-1]
    kill(node_of("actors", "Racer"))
    return differs(answer(racer.read.remote()), orders)


run(main)
