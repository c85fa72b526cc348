# Bug K54: fixed.
"""A call closes its locked file, another process adds a row, and the actor dies. It was ended. It should come back, and
if it dies again when it has taken the file back and written to it, that row should be there once."""

import fcntl

from harness import *
from tools.checkpoints import *
from tools.locked_library import Table, add_row
from tools.stalling import await_kill, kill_stalled


@ray.remote
class Lender(Table):
    def append(self):
        self.library.write(self.file, b"x", 1)

    def lend(self):
        self.library.close(self.file)
        self.stall(b".lent")
        self.file = self.library.open(self.path, os.O_RDWR | os.O_APPEND)
        self.library.flock(self.file, fcntl.LOCK_EX)
        self.library.write(self.file, b"z", 1)
        self.stall(b".written")

    def stall(self, suffix):
        if self.library.symlink(b"%d" % os.getpid(), self.path + suffix) == 0:
            await_kill(self.library, self.path + suffix)


def main():
    start()
    lender = Lender.remote(path := Path(DIR, "table"))
    get(lender.append.remote())
    lent = lender.lend.remote()
    until(lambda: os.path.lexists(f"{path}.lent"))
    add_row(path)
    kill_stalled(f"{path}.lent")
    if until(lambda: os.path.lexists(f"{path}.written"), 15):
        kill_stalled(f"{path}.written")
    return differs([answer(lent), path.read_text()], [None, "xyz"])


run(main)
