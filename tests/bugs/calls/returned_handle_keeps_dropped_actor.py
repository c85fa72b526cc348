# Bug C12: open.
"""A task has another make an actor, uses it, drops it, and does so again. No fault. Its history holds the result that
the handle came in, so the first actor keeps the only GPU, and the second waits for ever. Each should run in turn."""

from _tools import *


@ray.remote(num_cpus=0, resources={"card": 1})
class Model:
    def predict(self):
        return 1


@ray.remote
def load():
    return Model.remote()


@ray.remote
def sweep():
    return [ray.get((Model.remote() if CONTROL else ray.get(load.remote())).predict.remote()) for _ in range(2)]


def main():
    ray.init(num_cpus=2, resources={"card": 1})
    return differs(answer(sweep.remote(), 15), [1, 1])


run(main)
