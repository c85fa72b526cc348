# Bug K12: open.
"""A library shares its lock with other processes, as LMDB does, and its actor dies in a call that has written. Nothing
tells that write from another process's, so it stays, and is made again. It should be there once."""

import fcntl

from harness import *
from _tools import *
from _locked import Table, survives_a_cut


def main():
    start()
    table = ray.remote(Table).remote(path := f"{DIR}/table", fcntl.LOCK_SH)
    get(table.insert.remote())
    return differs(survives_a_cut(table, path), (2, 2))


run(main)
