# Bug C12: fixed.
"""A task has one child make an actor, and passes that result unread to another, twice. No fault. Its history holds the
result, so the first actor keeps the only GPU, and the second waits for ever. Each should run in turn."""

from tools.outcomes import *


@ray.remote(num_cpus=0, resources={"card": 1})
class Model:
    def predict(self):
        return 1


@ray.remote
def load():
    return Model.remote()


@ray.remote
def use(model):
    return ray.get(model.predict.remote())


@ray.remote
def sweep():
    return [ray.get(use.remote(Model.remote() if CONTROL else load.remote())) for _ in range(2)]


def main():
    ray.init(num_cpus=2, resources={"card": 1})
    return differs(answer(sweep.remote(), 10), [1, 1])


run(main)
