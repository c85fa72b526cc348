# Bug K2: fixed.
"""An actor has a snapshot, and the other machines are then replaced by ones without AVX2, which a mount over
/proc/cpuinfo stands for. When its own machine dies it waits for ever, although it is pure Python. It should come
back."""

import itertools

from harness import *
from tools.checkpoints import *


@ray.remote
class Tickets:
    def __init__(self):
        self.numbers = (number for number in itertools.count())

    def work(self):
        sum(range(3_000_000))
        return next(self.numbers)


def main():
    start()
    tickets = Tickets.remote()
    calls = keep_busy(tickets, 7)
    time.sleep(2)
    subprocess.run(hide_avx2(), shell=True, check=True)  # In this case's own namespace.
    lose("Tickets")
    return differs(answer(tickets.work.remote()), calls)


run(main)
