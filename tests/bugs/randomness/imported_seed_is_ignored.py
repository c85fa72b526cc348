# Bug R4: fixed.
"""A script has `from random import randrange, seed`, and a task seeds and draws. The seed is ignored, with no fault.
It should draw what plain Python does."""

from tools.tallies import *

from random import randrange, seed


def sample():
    seed(1)
    return [randrange(1000) for _ in range(3)]


def main():
    start(1)
    return differs(sample() if CONTROL else answer(ray.remote(sample).remote()), [137, 582, 867])


run(main)
