# Bug G70: fixed.
"""A `Pool`'s initialiser uses a sentinel, and its first function a table that holds it. A second function uses both,
and finds that they differ. Nor is what the initialiser puts in a cache seen by another name. No fault needed."""

import functools

from tools.placement import *
from upwell.util.multiprocessing import Pool

MISSING = object()
TABLE = {"a": MISSING}
CACHE = {}
SETTINGS, look_up = {"cache": CACHE}, CACHE.get


def is_missing(value):
    return value is MISSING


def size():
    return len(TABLE)


def lacks(key):
    return TABLE[key] is MISSING


def fill():
    CACHE["a"] = 5


def cached_in(cache):
    return lambda function: functools.wraps(function)(lambda key: cache.get(key) or function(key))


def by_holder(key):
    return SETTINGS["cache"].get(key)


def by_method(key):
    return look_up(key)


def by_default(key, cache=CACHE):
    return cache.get(key)


@cached_in(CACHE)
def by_closure(_key):
    return None


def main():
    ray.init(num_cpus=2)
    own_table = dict(TABLE)
    with Pool(1, is_missing, [0]) as pool:
        got = [pool.apply(size), pool.apply(lacks, "a"), pool.apply(lambda: own_table["a"] is MISSING)]
    with Pool(2, fill, maxtasksperchild=3) as pool:
        got += [pool.map(function, "aa", 1) for function in (by_holder, by_method, by_default, by_closure)]
    return differs(got, [1, True, True, *[[5, 5]] * 4])


run(main)
