# Bug K54: fixed.
"""A call unlocks its file and keeps it open, another process adds a row, and the actor dies before it has had another
image. The row stays, but the actor is ended. It should come back."""

import fcntl

from harness import *
from tools.checkpoints import *
from tools.locked_library import Table, add_row
from tools.stalling import await_kill, kill_stalled


@ray.remote
class Lender(Table):
    def unlock(self):
        self.library.flock(self.file, fcntl.LOCK_UN)
        if self.library.symlink(b"%d" % os.getpid(), self.path + b".stalled") == 0:
            await_kill(self.library, self.path + b".stalled")


def main():
    start()
    lender = Lender.remote(path := Path(DIR, "table"))
    get(lender.insert.remote())
    unlocked = lender.unlock.remote()
    until(lambda: os.path.lexists(f"{path}.stalled"))
    add_row(path)
    kill_stalled(f"{path}.stalled")
    return differs([answer(unlocked), path.read_text()], [None, "xy"])


run(main)
