"""A threaded table of embeddings makes its rows at random on first use, and updates them under a lock."""

import random
import threading
import time

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


@ray.remote(max_concurrency=4)
class Table:
    def __init__(self):
        self.lock = threading.RLock()
        self.rows, self.version = {}, 0

    def row(self, key):
        with self.lock:
            return self.rows.setdefault(key, np.random.rand(8))

    def push(self, key):
        time.sleep(random.uniform(0, 0.02))
        with self.lock:
            before = self.row(key).copy()
            self.rows[key] += 1
            self.version += 1
            return self.version, key, before


def main(trial):
    table = Table.remote()
    replies = sorted(
        trial.drive(lambda i: table.push.remote(i % 9), node_of("Table"), worker_of("Table")), key=lambda r: r[0]
    )
    same("versions", [reply[0] for reply in replies], range(1, len(replies) + 1))
    for key in range(9):
        rows = [row for _, other, row in replies if other == key]
        same("rows", rows[1:], [row + 1 for row in rows[:-1]])


if __name__ == "__main__":
    run(main)
