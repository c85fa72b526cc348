# Bug C2457: fixed.
"""A task loads a table once for each worker, keeps it on the class, and notes that in a global. The next task's
argument deletes the attribute while the global stays, so it raises AttributeError. The control passes no instance."""

from harness import *

LOADED = False


class Model:
    pass


@ray.remote
def predict(model):
    global LOADED
    if not LOADED:
        Model.table, LOADED = [7], True
    return getattr(Model, "table", "AttributeError")


def main():
    start(1, 1)
    return differs([get(predict.remote(None if CONTROL else Model())) for _ in range(4)], [[7]] * 4)


run(main)
