# Bug G2460: open.
# Symptom: "got [6, PoolTaskError("
"""multiprocessing.Pool.imap raises a call's exception. Ours yields a PoolTaskError as if it were a result, so `for _ in
pool.imap_unordered(work, items): pass` ends as a success with work undone. The control uses the standard pool."""

import multiprocessing.pool

from harness import *
from upwell.util.multiprocessing import Pool


def main():
    start(1)
    with (multiprocessing.pool.ThreadPool if CONTROL else Pool)(1) as pool:
        try:
            got = list(pool.imap(lambda n: 6 // n, [1, 0, 2]))
        except ZeroDivisionError:
            got = "ZeroDivisionError"
    return differs(got, "ZeroDivisionError")


run(main)
