# Bug R1: fixed.
"""A task logs its start-up CPU time and makes a detached store, to which the driver writes 50 rows. After a node
kill the task's re-run kills the store and makes an empty one. The store should keep its 50 acknowledged rows."""

from tools.tallies import *


@ray.remote(num_cpus=0)
class Store:
    def __init__(self):
        self.rows = []

    def add(self, row):
        self.rows.append(row)

    def size(self):
        return len(self.rows)


@ray.remote
def serve(log):
    ray.get(log.add.remote(f"started after {time.process_time()} s of CPU"))
    store = Store.options(name="store", lifetime="detached").remote()
    ray.get(store.size.remote())
    ray.get(log.add.remote("ready"))
    time.sleep(6)
    return "done"


def main():
    start()
    log = Store.remote()
    ref = serve.remote(log)
    node = node_of("tasks", "serve")
    wait_until(lambda: get(log.size.remote()) == 2)
    store = ray.get_actor("store")
    get([store.add.remote(row) for row in range(50)])
    kill(node)
    result = answer(ref)
    try:
        by_name = answer(ray.get_actor("store").size.remote())
    except ValueError:
        by_name = "no such actor"
    return differs((result, by_name, answer(store.size.remote())), ("done", 50, 50))


run(main)
