# Bug G70: open.
"""A `Pool`'s initialiser uses a sentinel, and its first function a table that holds it. A second function uses both,
and finds that they differ. No fault needed."""

from _tools import *
from upwell.util.multiprocessing import Pool

MISSING = object()
TABLE = {"a": MISSING}


def is_missing(value):
    return value is MISSING


def size():
    return len(TABLE)


def lacks(key):
    return TABLE[key] is MISSING


def main():
    ray.init(num_cpus=1)
    with Pool(1, is_missing, [0]) as pool:
        return differs([pool.apply(size), pool.apply(lacks, "a")], [1, True])


run(main)
