# Bug G6: fixed.
"""A `Pool`'s initialiser sets a global of the script, and the mapped function reads it. The function sees the
driver's value, and gives [0, 1, 2] in silence. It should give what the standard library does. No fault needed."""

import multiprocessing

from _tools import *
from upwell.util.multiprocessing import Pool

scale = 1


def set_scale(value):
    global scale
    scale = value


def scaled(x):
    return x * scale


def main():
    if not CONTROL:
        ray.init(num_cpus=2)
    with (multiprocessing.Pool if CONTROL else Pool)(2, set_scale, (10,)) as pool:
        return differs(outcome(lambda: pool.map(scaled, range(3))), [0, 10, 20])


run(main)
