# Bug K1: fixed.
"""An actor that is saved by snapshots logs through a `RotatingFileHandler`. Its own roll-over makes its snapshot
unfit for every node, so it waits for ever. It should come back."""

import itertools
import logging.handlers

from harness import *
from tools.checkpoints import *


@ray.remote
class Tickets:
    def __init__(self, path):
        self.numbers, self.log = (number for number in itertools.count()), logging.getLogger("tickets")
        self.log.addHandler(logging.handlers.RotatingFileHandler(path, maxBytes=100_000, backupCount=1))

    def work(self):
        sum(range(3_000_000))
        self.log.warning("served")
        return next(self.numbers)

    def report(self):
        self.log.warning("-" * 99_990)


def main():
    start()
    tickets = Tickets.remote(f"{DIR}/tickets.log")
    calls, node = keep_busy(tickets, 7), node_of("actors", "Tickets")
    time.sleep(2)
    get(tickets.report.remote())
    kill(node)
    return differs(answer(tickets.work.remote()), calls)


run(main)
