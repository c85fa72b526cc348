# Bug K54: fixed.
"""A call unlocks its file and keeps it open, another process adds a row, and the actor dies before it has had another
image. The row stays, but the actor is ended. It should come back."""

import fcntl

from harness import *
from _tools import *
from _locked import Table, add_row


@ray.remote
class Lender(Table):
    def unlock(self):
        self.library.flock(self.file, fcntl.LOCK_UN)
        if self.library.symlink(b"%d" % os.getpid(), self.path + b".stalled") == 0:
            # A cut may find it here, and then it goes on from there.
            while self.library.access(self.path + b".killed", os.F_OK):
                self.library.usleep(200_000)


def main():
    start()
    lender = Lender.remote(path := Path(DIR, "table"))
    get(lender.insert.remote())
    unlocked = lender.unlock.remote()
    until(lambda: os.path.lexists(f"{path}.stalled"))
    add_row(path)
    os.kill(int(os.readlink(f"{path}.stalled")), signal.SIGKILL)
    Path(f"{path}.killed").touch()
    return differs([answer(unlocked), path.read_text()], [None, "xy"])


run(main)
