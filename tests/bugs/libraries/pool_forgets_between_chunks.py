# Bug G60: fixed.
"""A `Pool`'s function keeps a count in a global, a default, a class and its decorator, and draws from a global
generator. Each chunk starts them again. They should go on, as in the standard library's pool. No fault needed."""

import functools
import multiprocessing
import random

from tools.placement import *
from upwell.util.multiprocessing import Pool

calls, generator, scale = 0, random.Random(1), 1


class Tally:
    items = 0

    def add(self, seen=[]):  # noqa: B006
        Tally.items += 1
        seen.append(1)
        return Tally.items, len(seen)


def counted(function):
    count = 0

    @functools.wraps(function)
    def wrapper(*args):
        nonlocal count
        count += 1
        return count, function(*args)

    return wrapper


@counted
def work(x, seen=set(), *, last=[None]):  # noqa: B006
    global calls
    calls += 1
    seen.add(x)
    before, last[0] = last[0], x
    return calls, len(seen), before, generator.randrange(100), Tally().add()


def scaled(x):
    return x * scale + Tally.items


def results(kind, *setup):
    with kind(1, *setup) as pool:
        counts = pool.map(work, range(3), 1), pool.apply(functools.partial(Tally.add, Tally())), pool.apply(work, [7])
        return counts, type(pool.apply(Tally)) is Tally, Tally.items


def main():
    global scale
    expected = [results(multiprocessing.Pool), results(multiprocessing.Pool, int), [1], [12]]
    ray.init(num_cpus=2)
    got = [results(Pool), results(Pool, int)]
    with Pool(1) as pool:  # What the driver changes is seen too, as it is in Ray.
        got.append(pool.map(scaled, [1]))
        scale, Tally.items = 10, 2
        got.append(pool.map(scaled, [1]))
    return differs(got, expected)


run(main)
