# Bug K54: fixed.
"""One actor's library unlocks its file and keeps it open. Another's closes it, in a call that goes on for long. A row
is added to each from outside, and the actors die. Their restores undid those. They should come back, and leave them."""

import fcntl

from harness import *
from tools.checkpoints import *
from tools.locked_library import Table, add_row


class Lender(Table):
    def unlock(self):
        self.library.flock(self.file, fcntl.LOCK_UN)

    def pid(self):
        return os.getpid()


class Long(Lender):
    def close(self, gate):
        self.library.close(self.file)
        while self.library.access(gate, os.F_OK):
            time.sleep(0.05)


def main():
    os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "3600"  # So that none is taken merely because it is time.
    start()
    paths = [Path(DIR, name) for name in ("brief", "long")]
    brief, long = lenders = [ray.remote(Lender).remote(paths[0]), ray.remote(Long).remote(paths[1])]
    get([lender.insert.remote() for lender in lenders])
    pids = get([lender.pid.remote() for lender in lenders])
    get(brief.unlock.remote())
    closed = long.close.remote(os.fsencode(gate := Path(DIR, "gate")))
    for path in paths:
        add_row(path)
    due_s = time.monotonic() + 0.5  # No call has an image in its first second.
    until(lambda: time.monotonic() - due_s > row_of("Long")["checkpoint_age_us"] / 1e6, 7)
    for pid in [] if CONTROL else pids:
        os.kill(pid, signal.SIGKILL)
    gate.touch()
    answers = answer([brief.insert.remote(), closed])
    return differs([answers, *(path.read_text() for path in paths)], [[(3, 2), None], "xyx", "xy"])


run(main)
