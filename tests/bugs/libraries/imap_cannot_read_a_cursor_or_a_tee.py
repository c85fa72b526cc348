# Bug G1711: fixed.
"""A driver gives `imap` a SQLite cursor, or half of a `tee` whose other half it reads itself. Both raised when another
thread read the input. They should work."""

from tools.projects import *
import itertools
import sqlite3
from upwell.util.multiprocessing import Pool

given = list if CONTROL else iter


def of_cursor(pool):
    return list(pool.imap(sum, given(sqlite3.connect(":memory:").execute("values (1), (2), (3)"))))


def of_tee(pool):
    mine, pools = itertools.tee(time.sleep(0.01) or number for number in range(30))
    return sum(a == b for a, b in zip(mine, pool.imap(abs, given(pools))))


def main():
    ray.init(num_cpus=2)
    with Pool(2) as pool:
        return differs([outcome(lambda: way(pool), 90) for way in (of_cursor, of_tee)], [[1, 2, 3], 30])


run(main)
