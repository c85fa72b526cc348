"""A library that keeps its files as DuckDB does, for the cases' scripts and their workers."""

import ctypes
import fcntl
import os
import sys

import cloudpickle
from tools.stalling import await_kill, kill_stalled

cloudpickle.register_pickle_by_value(sys.modules[__name__])


class Table:
    def __init__(self, path, lock=fcntl.LOCK_EX):
        self.library, self.path, self.journal = ctypes.CDLL(None), os.fsencode(path), None
        self.file = self.library.open(self.path, os.O_RDWR | os.O_CREAT | os.O_APPEND, 0o600)
        self.library.flock(self.file, lock)

    def insert(self, rows=1, *, stalls=False):
        self.journal = self.journal or self.library.open(
            self.path + b".wal", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600
        )
        for file in self.file, self.journal:
            self.library.write(file, b"x" * rows, rows)
        if stalls and self.library.symlink(b"%d" % os.getpid(), self.path + b".stalled") == 0:
            await_kill(self.library, self.path + b".stalled")
        return tuple(self.library.lseek(file, 0, os.SEEK_END) for file in (self.file, self.journal))


def survives_an_output_snapshot(table, path):
    """The answer to a call whose worker is killed after it has written."""
    from tools.checkpoints import answer, until
    from harness import CONTROL

    inserted = table.insert.remote(stalls=not CONTROL)
    if not CONTROL and until(lambda: os.path.lexists(f"{path}.stalled"), 10):
        kill_stalled(f"{path}.stalled")
    return answer(inserted)


def is_locked(path):
    with open(path) as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def add_row(path):
    """As another process would, as soon as it has the lock."""
    with open(path, "a") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.write("y")
