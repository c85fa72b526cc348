# Bug K12: fixed.
"""A library shares its lock with other processes, and maps its file, as LMDB does. The actor's replay wrote every row
again. It should come back to the file as it now is, with the row that another has added."""

import ctypes
import fcntl
import mmap

from harness import *
from tools.checkpoints import *
from tools.locked_library import Table


@ray.remote
class MappedTable(Table):
    def __init__(self, path):
        super().__init__(path, fcntl.LOCK_SH)
        self.library.mmap.restype = ctypes.c_void_p
        self.address = self.library.mmap(None, 4096, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, self.file, 0)

    def capitalise(self):
        ctypes.memmove(self.address, b"X", 1)


def main():
    start()
    table = MappedTable.remote(path := Path(DIR, "table"))
    get([table.insert.remote() for _ in range(3)])
    with path.open("a") as file:
        file.write("y")
    lose("MappedTable")
    answer([table.insert.remote(), table.capitalise.remote()])
    return differs(path.read_text(), "Xxxyx")


run(main)
