# Bug R2: fixed.
"""A task fetches its settings from a store once for each worker, and then fetches 60 rows by the same method. Its
re-run is in a cold worker, so it makes one more call. That call should get the settings, and not a row's reply."""

from tools.tallies import *

from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

cache = {}


@ray.remote(num_cpus=0)
class Store:
    def __init__(self):
        self.rows = 0

    def fetch(self, key):
        self.rows += key != "scale"
        return 1000 if key == "scale" else key

    def served(self):
        return self.rows


@ray.remote
def add_up(store, rows):
    if not cache:
        cache["scale"] = ray.get(store.fetch.remote("scale"))
    total = 0
    for row in range(1, rows + 1):
        time.sleep(0.04)
        total += cache["scale"] * ray.get(store.fetch.remote(row))
    return total


def main():
    start()
    store = Store.remote()
    on_one_node = add_up.options(
        scheduling_strategy=NodeAffinitySchedulingStrategy(ray.nodes()[-1]["NodeID"], soft=True)
    )
    get([on_one_node.remote(store, 0) for _ in range(8)])
    ref = on_one_node.remote(store, 60)
    node = node_of("tasks", "add_up")
    wait_until(lambda: get(store.served.remote()) >= 30)
    kill(node)
    return differs((answer(ref), answer(store.served.remote())), (1_830_000, 60))


run(main)
