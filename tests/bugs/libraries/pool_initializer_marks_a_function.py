# Bug G6: fixed.
"""A `Pool`'s initialiser gives the mapped function an attribute, which that then lacks. No fault needed."""

import multiprocessing

from tools.placement import *
from upwell.util.multiprocessing import Pool


def scaled(x):
    scaled.calls += 1
    return x * scaled.scale, scaled.calls


scaled.calls = 0


def set_scale(value):
    scaled.scale = value


def main():
    if not CONTROL:
        ray.init(num_cpus=2)
    with (multiprocessing.Pool if CONTROL else Pool)(1, set_scale, (10,)) as pool:
        return differs(outcome(lambda: pool.map(scaled, range(3), 1)), [(0, 1), (10, 2), (20, 3)])


run(main)
