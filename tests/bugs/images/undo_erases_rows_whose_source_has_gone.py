# Bug K253: fixed.
"""A task's library copies a row from a source into a locked file, unless that has it. The source is then removed, and
the worker dies. The next attempt undid the write, and could not make it again. Right: the row is there."""

import ctypes
import fcntl
import mmap

from harness import *
from tools.checkpoints import *
from tools.stalling import await_kill, kill_stalled


@ray.remote
def load(path, way):
    library, source, row = ctypes.CDLL(None), path + b".source", ctypes.create_string_buffer(1)
    if way == "mapped" and library.access(source, os.F_OK) == 0:
        row.raw = mmap.mmap(library.open(source, os.O_RDWR), 1, access=mmap.ACCESS_READ)[:1]
    elif way != "mapped":
        library.read(library.open(source, os.O_RDONLY if way == "by another" else os.O_RDWR), row, 1)
    file = library.open(path, os.O_RDWR | os.O_APPEND)
    library.flock(file, fcntl.LOCK_EX)
    if row.value and library.lseek(file, 0, os.SEEK_END) == 1:
        library.write(file, row, 1)
    if way == "by the task":
        os.remove(source)
    elif way == "by a command":
        subprocess.run(["rm", source], check=True)
    if not CONTROL and library.symlink(b"%d" % library.getpid(), path + b".stalled") == 0:
        await_kill(library, path + b".stalled")
    library.close(file)


def main():
    start()
    rows, ways = {}, ["by the task", "by a command", "by another", "mapped"]
    for way in ways:
        (path := Path(DIR, way)).write_text("y")
        (source := Path(f"{path}.source")).write_text("x")
        loaded = load.remote(bytes(path), way)
        if not CONTROL and until(lambda path=path: os.path.lexists(f"{path}.stalled")):
            source.unlink(missing_ok=True)
            kill_stalled(f"{path}.stalled")
        get(loaded)
        rows[way] = path.read_text()
    return differs(rows, dict.fromkeys(ways, "yx"))


run(main)
