# Bug K12: fixed.
"""An actor's library keeps a file open and locked, and writes to it and to a journal in C, as DuckDB does. Its replay
found its own writes, and it was dead for good. It should come back with its rows and its lock, from between two calls
and from the middle of one."""

from harness import *
from tools.checkpoints import *
from tools.locked_library import Table, is_locked, survives_an_output_snapshot


def main():
    start(4)
    table = ray.remote(Table).remote(path := f"{DIR}/table")
    get([table.insert.remote() for _ in range(3)])
    lose("Table")
    after_rest = answer(table.insert.remote())
    return differs([after_rest, survives_an_output_snapshot(table, path), is_locked(path)], [(4, 4), (5, 5), True])


run(main)
