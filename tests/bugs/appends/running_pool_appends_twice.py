# Bug F11: fixed.
"""A pool's pieces each add several lines to a table. Its worker keeps dying, and the pieces that were under way were
begun again. Right: the table has each line once."""

from tools.kill_storm import *

import multiprocessing


def use_pool():
    commands = [f"for n in $(seq {first} {first + 5}); do echo $n >> table; done" for first in range(0, ROWS, 6)]
    with multiprocessing.get_context("fork").Pool(2) as pool:
        return pool.map(os.system, commands)


def main():
    start(1)
    statuses, rows = through_deaths("pool", use_pool)
    return differs("outcome", (statuses, sorted(map(int, rows))), ([0] * 4, [*range(ROWS)]))


run(main)
