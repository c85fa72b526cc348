# Bug G6: fixed.
"""A `Pool`'s initialiser sets a global and a class attribute, and the mapped function reads them. It sees the
driver's values, and gives [0, 1, 2] in silence. It should give what the standard library does. No fault needed."""

import multiprocessing

from tools.placement import *
from upwell.util.multiprocessing import Pool

scale = 1


class Settings:
    offset = 0


def set_scale(value):
    global scale
    scale, Settings.offset = value, 5


def scaled(x):
    return x * scale + Settings.offset


def main():
    if not CONTROL:
        ray.init(num_cpus=2)
    with (multiprocessing.Pool if CONTROL else Pool)(2, set_scale, (10,)) as pool:
        return differs(outcome(lambda: pool.map(scaled, range(3))), [5, 15, 25])


run(main)
