# Bug C1103: fixed.
"""B3, D31. With no fault, one task of five raises `StopIteration`, by `next` on an empty iterator. `list(map(get,
refs))` silently gives two results and no error. Right: an error reaches the caller."""

from tools.in_work import *


@ray.remote
def first(batch):
    return next(iter(batch))


def main():
    start(1)
    refs = [first.remote(batch) for batch in ([0], [1], [2] if CONTROL else [], [3], [4])]
    try:
        got = list(map(get, refs))
    except ray.exceptions.RayTaskError:
        return CONTROL
    return differs(got, [0, 1, 2, 3, 4])


run(main)
