# Bug R2: fixed.
"""Each worker numbers the rows that it sends, across its tasks. A re-run is in a worker that has sent fewer, and the
number is taken for the row's name. So some rows are applied twice, and others never."""

import itertools

from tools.tallies import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

numbers = itertools.count()


@ray.remote(num_cpus=0)
class Sink:
    def __init__(self):
        self.rows = []

    def add(self, number, row):
        self.rows.append(row)

    def all(self):
        return self.rows


@ray.remote
def send(sink, rows):
    for row in range(rows):
        ray.get(sink.add.remote(next(numbers), row))
        time.sleep(0.04)


def main():
    start(3, 1)
    doomed = ray.nodes()[-1]["NodeID"]
    there = send.options(scheduling_strategy=NodeAffinitySchedulingStrategy(doomed, soft=True))
    get(there.remote(Sink.remote(), 10))
    ref = there.remote(sink := Sink.remote(), 60)
    wait_until(lambda: len(get(sink.all.remote())) >= 30)
    kill(doomed)
    get(ref)
    return differs(tally(get(sink.all.remote())), tally(range(60)))


run(main)
