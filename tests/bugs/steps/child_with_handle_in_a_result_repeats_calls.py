# Bug R2: fixed.
"""A task gives each of 60 children a token that nothing records, and another task's result, a list of actors. Nothing
shows that they call one, so after a node kill the early ones run anew, and the actor has their rows twice."""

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
def write(sinks, row, token):
    ray.get(sinks[0].add.remote(row))


@ray.remote
def load(sink):
    sinks = ray.remote(lambda sinks: sinks).remote([sink])
    for row in range(60):
        ray.get(write.remote(sinks, row, unseen.noise(16)))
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
