# Bug K1: fixed.
"""An actor that is saved by snapshots keeps a log open, and logrotate rotates it. No node can then restore the
snapshot, and the calls before it are gone, so the actor waits for ever. It should come back."""

import itertools

from harness import *
from tools.checkpoints import *


@ray.remote
class Tickets:
    def __init__(self, path):
        self.numbers, self.log = (number for number in itertools.count()), open(path, "a", buffering=1)

    def work(self):
        sum(range(3_000_000))
        print("served", file=self.log)
        return next(self.numbers)


def main():
    start()
    path = f"{DIR}/tickets.log"
    tickets = Tickets.remote(path)
    calls = keep_busy(tickets, 7)
    time.sleep(2)
    os.rename(path, f"{path}.1")
    open(path, "w").close()
    lose("Tickets")
    return differs(answer(tickets.work.remote()), calls)


run(main)
