# Bug R281: fixed.
"""An actor with a thread takes the address out of a default `repr`, by `id`. In its replay the two differed, and so did
its state."""

import threading

from tools.tallies import *


class Job:
    pass


@ray.remote
class Registry:
    def __init__(self):
        self.names, self.jobs = [], []
        threading.Thread(target=self.tick, daemon=True).start()

    def tick(self):
        while True:
            time.sleep(0.2)

    def add(self):
        self.jobs.append(job := Job())
        self.names.append(repr(job).replace(hex(id(job)), "ADDRESS"))
        return self.names

    def read(self):
        return self.names


def main():
    start()
    registry = Registry.remote()
    for _ in range(20):
        before = get(registry.add.remote())
    kill(node_of("actors", "Registry"))
    return differs(answer(registry.read.remote()) == before, True)


run(main)
