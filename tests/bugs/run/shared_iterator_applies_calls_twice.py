# Bug R2: fixed.
"""Four threads of a task's pool take rows from one iterator, under a lock, and upload them to an actor. After a node
kill many rows are there twice. Each should be there once."""

from tools.tallies import *

import threading
from concurrent.futures import ThreadPoolExecutor


@ray.remote
class Table:
    def __init__(self):
        self.rows = []

    def add(self, row):
        self.rows.append(row)

    def all(self):
        return self.rows


@ray.remote
def upload(table):
    rows, lock = iter(range(120)), threading.Lock()

    def uploader(number):
        while True:
            with lock:
                row = next(rows, None)
            if row is None:
                return
            time.sleep(0.05 + 0.04 * number)
            ray.get(table.add.remote(row))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(uploader, range(4)))
    return "done"


def main():
    start()
    table = Table.remote()
    ref = upload.remote(table)
    node = node_of("tasks", "upload")
    wait_until(lambda: len(get(table.all.remote())) >= 60)
    kill(node)
    return differs((answer(ref), tally(answer(table.all.remote()))), ("done", tally(range(120))))


run(main)
