# Bug R2: fixed.
"""A task sends an actor 60 short codes that nothing records. A re-run takes a short string, or a small integer, for
the name of another row, so after a node kill the actor has about 90."""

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
def issue(sink):
    for _ in range(60):
        ray.get(sink.add.remote(unseen.noise(4).hex()))
        time.sleep(0.04)


def main():
    start()
    ref = issue.remote(sink := Sink.remote())
    node = node_of("tasks", "issue")
    wait_until(lambda: len(get(sink.all.remote())) >= 30)
    kill(node)
    get(ref)
    return differs(len(get(sink.all.remote())), 60)


run(main)
