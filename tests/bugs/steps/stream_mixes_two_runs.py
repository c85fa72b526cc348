# Bug R9: fixed.
"""A generator task marks each of its items with one token, which a C library drew. After a node kill its reader has the
first run's token on half of them, and the second's on the rest. It should have all 60, with one token. The task also
gives a new token to each of 5 children, which add rows to an actor, and each row should be added once."""

import _ssl

from tools.tallies import *


@ray.remote(num_cpus=0)
class Sink:
    def __init__(self):
        self.rows = []

    def add(self, row):
        self.rows.append(row)

    def all(self):
        return self.rows


@ray.remote(num_cpus=0)
def write(sinks, row, token):
    ray.get(sinks[0].add.remote(row))


@ray.remote
def deal(sink):
    token = _ssl.RAND_bytes(8)
    for number in range(60):
        time.sleep(0.05)
        yield number, token
        if number == 10:
            sinks = ray.remote(lambda sinks: sinks).remote([sink])
            ray.get([write.remote(sinks, row, _ssl.RAND_bytes(16)) for row in range(5)])


def main():
    start()
    stream, seen = deal.remote(sink := Sink.remote()), []
    node = node_of("tasks", "deal")
    for ref in stream:
        seen.append(get(ref))
        if len(seen) == 30:
            kill(node)
    rows = sorted(get(sink.all.remote()))
    return differs((len(seen), len({token for _, token in seen}), rows), (60, 1, list(range(5))))


run(main)
