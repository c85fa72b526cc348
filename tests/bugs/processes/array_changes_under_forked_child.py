# Bug C9: fixed.
"""A driver gets a batch, hands it to a `multiprocessing.Process`, and goes on to the next. No fault. The store
reuses the memory while the child still reads it, so children see another batch's numbers. Each should see its own."""

from tools.outcomes import *

import multiprocessing


@ray.remote
def make(number):
    return np.full(1_000_000, number)


def save(batch, go, seen, place):
    go.wait()  # a slow disk
    seen[place] = int(batch.mean())


def main():
    ray.init(num_cpus=2)
    context = multiprocessing.get_context("fork")
    go, seen, children = context.Event(), context.Array("i", 6), []
    for place in range(6):
        batch = get(make.remote(place + 1))
        children.append(context.Process(target=save, args=(batch.copy() if CONTROL else batch, go, seen, place)))
        children[-1].start()
        time.sleep(0.3)
    go.set()
    for child in children:
        child.join(20)
    return differs(list(seen), [1, 2, 3, 4, 5, 6])


run(main)
