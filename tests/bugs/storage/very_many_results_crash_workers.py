# Bug S5: fixed.
"""A task returns 68,000 results of 8 kB, which are more than one frame holds. Each worker that tries is taken to have
crashed. Right: the results arrive."""

from tools.machines import *

PARTS, SIZE = 1_000 if CONTROL else 68_000, 8_000


@ray.remote(num_returns=PARTS)
def split():
    return [bytes([i % 256]) * SIZE for i in range(PARTS)]


def main():
    start(1)
    return differs(attempt(lambda: len(ray.get(split.remote()[-1])), 150), SIZE)


run(main)
