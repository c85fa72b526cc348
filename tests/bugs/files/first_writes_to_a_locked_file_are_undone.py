# Bug K12: fixed.
"""A library locks a file, adds a row and closes it. It is killed just then, in a constructor, in an actor's first call
and in a task. No image holds the file, so each row is written twice. Each should be there once.

A task that has noted the row as done, where no replay is given the past, must not lose it."""

import ctypes
import fcntl

from harness import *
from tools.checkpoints import *
from tools.stalling import await_kill, kill_stalled


def add(path, note=None):
    library, done = ctypes.CDLL(None), path + b".done"
    file = library.open(path, os.O_RDWR | os.O_CREAT | os.O_APPEND, 0o600)
    library.flock(file, fcntl.LOCK_EX)
    if library.access(done, os.F_OK):
        library.write(file, b"x", 1)
    if note == "natively":
        library.write(library.open(done, os.O_WRONLY | os.O_CREAT, 0o600), b"1", 1)
    elif note == "unrecorded":
        with ray.unrecorded():
            open(done, "w").close()
    else:
        with open(path + b".log", "a") as log:
            log.write("added\n")
    library.close(file)
    if not CONTROL and library.symlink(b"%d" % library.getpid(), path + b".stalled") == 0:
        await_kill(library, path + b".stalled")


@ray.remote
class Writer:
    def __init__(self, path=None):
        if path:
            add(path)

    def add(self, path):
        add(path)


def main():
    start()
    task, rows = ray.remote(add), {}
    ways = {
        "constructor": lambda path: Writer.remote(path).__ray_ready__.remote(),
        "call": lambda path: Writer.remote().add.remote(path),
        "task": task.remote,
        "noted": lambda path: task.remote(path, "natively"),
        "hidden": lambda path: task.remote(path, "unrecorded"),
    }
    for name, begin in ways.items():
        (path := Path(DIR, name)).write_text("y")
        added = begin(bytes(path))
        if not CONTROL and until(lambda path=path: os.path.lexists(f"{path}.stalled")):
            kill_stalled(f"{path}.stalled")
        get(added)
        rows[name] = path.read_text()
    return differs(rows, dict.fromkeys(ways, "yx"))


run(main)
