# Bug K253: fixed.
"""A task's library opens a source for writing too, and copies a row from it into a locked file, unless that has it.
Another process removes the source, and the worker dies. The next attempt undid the write. Right: the row is there."""

import ctypes
import fcntl

from harness import *
from tools.checkpoints import *
from tools.stalling import await_kill, kill_stalled


@ray.remote
def load(path):
    library, row = ctypes.CDLL(None), ctypes.create_string_buffer(1)
    library.read(library.open(path + b".source", os.O_RDWR), row, 1)
    file = library.open(path, os.O_RDWR | os.O_APPEND)
    library.flock(file, fcntl.LOCK_EX)
    if row.value and library.lseek(file, 0, os.SEEK_END) == 1:
        library.write(file, row, 1)
    if not CONTROL and library.symlink(b"%d" % library.getpid(), path + b".stalled") == 0:
        await_kill(library, path + b".stalled")
    library.close(file)


def main():
    start()
    (path := Path(DIR, "table")).write_text("y")
    (source := Path(f"{path}.source")).write_text("x")
    loaded = load.remote(bytes(path))
    if not CONTROL and until(lambda: os.path.lexists(f"{path}.stalled")):
        source.unlink()
        kill_stalled(f"{path}.stalled")
    get(loaded)
    return differs(path.read_text(), "yx")


run(main)
