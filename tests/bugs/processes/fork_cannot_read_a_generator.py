# Bug C1708: fixed.
"""A forked child reads a generator that its parent has begun. That raised `SessionLost`. It should get every item."""

from tools.projects import *
import multiprocessing


@ray.remote
def count():
    yield from range(5)


def main():
    start(1, 2, "--copies", 1)
    context = multiprocessing.get_context("fork")
    both, results = [count.remote(), count.options(_generator_backpressure_num_objects=1).remote()], context.Queue()
    context.Process(target=lambda: results.put([outcome(lambda: get(list(it)), 60) for it in both])).start()
    return differs(results.get(timeout=150), [[0, 1, 2, 3, 4]] * 2)


run(main)
