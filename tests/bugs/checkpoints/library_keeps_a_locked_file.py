# Bug K12: open.
"""An actor's library keeps a file open and locked, and writes to it in C, as DuckDB does. It can have no checkpoint, so
its replay finds its own writes, and it is dead for good. It should come back with its three rows."""

import ctypes
import fcntl

from harness import *
from _tools import *


@ray.remote
class Table:
    def __init__(self, path):
        self.library = ctypes.CDLL(None)
        self.file = self.library.open(os.fsencode(path), os.O_RDWR | os.O_CREAT | os.O_APPEND, 0o600)
        self.library.flock(self.file, fcntl.LOCK_EX)

    def insert(self):
        self.library.write(self.file, b"x", 1)
        return self.library.lseek(self.file, 0, os.SEEK_END)


def main():
    start()
    table = Table.remote(f"{DIR}/table")
    get([table.insert.remote() for _ in range(3)])
    lose("Table")
    return differs(answer(table.insert.remote()), 4)


run(main)
