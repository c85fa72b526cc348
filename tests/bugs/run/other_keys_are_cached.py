# Bug R2: fixed.
"""Workers cache tables that they fetch from an actor by path. A task fetches the one that its worker lacks, and its
re-run is in a worker that has just that one. It asks for the other, and is given the first one's reply."""

from tools.tallies import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

PATHS = ["/data/tables/of/prices", "/data/tables/of/weights"]
cache = {}


@ray.remote(num_cpus=0)
class Store:
    def __init__(self):
        self.has_waiter = False

    def fetch(self, path):
        return path.upper()

    def ask(self):
        self.has_waiter = True

    def is_asked(self):
        return self.has_waiter


@ray.remote
def read(store, paths, pause_s=0):
    for path in paths:
        if path not in cache:
            cache[path] = ray.get(store.fetch.remote(path))
    if pause_s:
        ray.get(store.ask.remote())
        time.sleep(pause_s)
    return [cache[path] for path in paths]


def main():
    start(3, 1)
    store = Store.remote()
    *others, doomed = [node["NodeID"] for node in ray.nodes()]

    def on(node):
        return read.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=True))

    get([on(doomed).remote(store, PATHS[:1]), *(on(node).remote(store, PATHS[1:]) for node in others)])
    ref = on(doomed).remote(store, PATHS, 3)
    wait_until(lambda: get(store.is_asked.remote()))
    kill(doomed)
    return differs(answer(ref), [path.upper() for path in PATHS])


run(main)
