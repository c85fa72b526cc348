# Bug R2: fixed.
"""A task gives each of 60 children a token that nothing records, and each child adds a row to an actor. After a node
kill the early children run anew, and the actor has their rows twice."""

from tools import unseen
from tools.tallies import *


@ray.remote(num_cpus=0)
class Sink:
    def __init__(self):
        self.items = []

    def add(self, item):
        self.items.append(item)

    def all(self):
        return self.items


@ray.remote
def write(sink, row, token):
    ray.get(sink.add.remote(row))


@ray.remote
def load(sink):
    for row in range(60):
        ray.get(write.remote(sink, row, unseen.noise(16)))
        time.sleep(0.04)


def main():
    start()
    ref = load.remote(sink := Sink.remote())
    node = node_of("tasks", "load")
    wait_until(lambda: len(get(sink.all.remote())) >= 30)
    kill(node)
    get(ref)
    return differs(tally(get(sink.all.remote())), tally(range(60)))


run(main)
