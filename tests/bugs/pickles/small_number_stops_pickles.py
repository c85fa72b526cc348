# Bug K311: fixed.
"""A pickled actor has a log and a database open, and gives `atexit` small numbers. Those were taken for descriptors, so
it had no checkpoint. It should come back from its pickle."""

import atexit
import sqlite3

from harness import *
from tools.checkpoints import *


def report(sizes):
    print(sizes)


@ray.remote(checkpoint="pickle_every_call")
class Counter:
    def __init__(self):
        self.log, self.database = open(f"{DIR}/log", "a"), sqlite3.connect(f"{DIR}/database")
        self.database.execute("create table if not exists counts (count)")
        atexit.register(report, [] if CONTROL else list(range(60)))

    def work(self):
        self.log.write("work\n")


def main():
    start()
    counter = Counter.remote()
    get([counter.work.remote() for _ in range(5)])
    return differs(until(lambda: row_of("Counter")["replay_steps"] <= 1, 5), True)


run(main)
