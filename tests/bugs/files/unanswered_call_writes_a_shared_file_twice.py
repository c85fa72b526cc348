# Bug K12: fixed.
"""One library shares its lock with other processes, as LMDB does, and another opens its file anew in each call. Their
actors die in calls that have written, and those writes were made again. They should be there once. After another
process has written too, nothing may be undone."""

import fcntl

from harness import *
from tools.checkpoints import *
from tools.locked_library import Table, add_row, survives_an_output_snapshot
from tools.stalling import await_kill, kill_stalled


class Brief:
    def __init__(self, path):
        self.path = os.fsencode(path)

    def insert(self, *, stalls=False):
        import ctypes

        library = ctypes.CDLL(None)
        file = library.open(self.path, os.O_RDWR | os.O_CREAT, 0o600)
        library.flock(file, fcntl.LOCK_EX)
        rows = library.read(file, ctypes.create_string_buffer(100), 100) + library.write(file, b"x", 1)
        library.close(file)
        if stalls and library.symlink(b"%d" % os.getpid(), self.path + b".stalled") == 0:
            await_kill(library, self.path + b".stalled")
        return rows


def main():
    start()
    shared = ray.remote(Table).remote(f"{DIR}/shared", fcntl.LOCK_SH)
    (path := Path(DIR, "brief")).write_text("w" * 20)
    brief = ray.remote(Brief).remote(path)
    get([shared.insert.remote(), *(brief.insert.remote() for _ in range(3))])
    with open(f"{DIR}/shared") as file:  # As a process would that has been cut off, and has yet to end.
        fcntl.flock(file, fcntl.LOCK_SH)
        inserted = shared.insert.remote(stalls=True)
        until(lambda: os.path.lexists(f"{DIR}/shared.stalled"))
        kill_stalled(f"{DIR}/shared.stalled")
        cut = survives_an_output_snapshot(brief, path)
        ray.wait([inserted], timeout=2.5)
    found = [answer(inserted), cut]
    os.unlink(f"{path}.stalled")
    inserted = brief.insert.remote(stalls=True)
    until(lambda: os.path.lexists(f"{path}.stalled"))
    add_row(path)
    kill_stalled(f"{path}.stalled")
    return differs([*found, answer(inserted) > 0, "y" in path.read_text()], [(2, 2), 24, True, True])


run(main)
