# Bug G70: fixed.
"""A `Pool`'s functions share a sentinel, and are mapped in turn. The later ones have two copies of it. And a function
that is read from the store has the globals of an earlier one. No fault needed."""

from tools.placement import *
from upwell.util.multiprocessing import Pool

MISSING, scale = object(), 1
TABLE = {"a": MISSING, "b": 1}


def is_missing(value):
    return value is MISSING


def has_no_default(_, default=MISSING):
    return default is MISSING


def size(_):
    return len(TABLE)


def lacks(key):
    return TABLE[key] is MISSING


def scaled(x):
    return x * scale


def call_stored(refs):
    return ray.get(refs[0])(1)


def main():
    global scale
    ray.init(num_cpus=2)
    own_table, got = dict(TABLE), []
    for later in has_no_default, lacks, lambda key: own_table[key] is MISSING:
        with Pool(1) as pool:
            got += [pool.apply(function, "a") for function in (is_missing, size, later, later)][2:]
    for initializer, later in (is_missing, has_no_default), (is_missing, lacks), (size, lacks):
        with Pool(1, initializer, [0]) as pool:
            got += pool.map(later, "aa", 1)
    with Pool(1) as pool:
        for factor in 1, 10:
            scale = factor
            got.append(pool.apply(call_stored, [[ray.put(scaled)]]))
        scale = 100
        got.append(pool.apply(scaled, [1]))
    return differs(got, [True] * 12 + [1, 10, 100])


run(main)
