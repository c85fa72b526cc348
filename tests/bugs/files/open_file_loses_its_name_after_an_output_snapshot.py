# Bug F910: fixed.
"""A task with output snapshots moves, replaces or removes a file that it has open, as TensorStore does to commit, and
dies before the next snapshot. The last one named a file that was no longer there, so the task began again, and added
its rows twice."""

import ctypes

from harness import *
from tools.pauses import *


def move(library, path):
    return library.rename(path, path + b".moved")


def replace(library, path):
    Path(os.fsdecode(path + b".new")).write_text("new")
    return library.rename(path + b".new", path)


def remove(library, path):
    return library.unlink(path)


def remove_by_python(_, path):
    return os.remove(path) or 0


@ray.remote
def add_row(place, change, flags, pause):
    import lmdb

    with lmdb.open(str(place)) as database, database.begin(write=True) as transaction:
        transaction.put(b"%d" % (rows := transaction.stat()["entries"]), b"row")
    library, path = ctypes.CDLL(None), bytes(place / "file")
    file = library.open(path, flags)
    result = change(library, path)
    pause()
    library.read(file, contents := ctypes.create_string_buffer(8), 8)
    library.close(file)
    return rows, result, contents.value


def main():
    start()
    wrong = {}
    for change in move, replace, remove, remove_by_python:
        for flags in os.O_RDONLY, os.O_RDWR:
            ((place := folder(name := f"{change.__name__} {flags}")) / "file").write_text("old")
            done = add_row.remote(place, change, flags, pause := Pause(folder(f"{name} pause")))
            pause.kill_worker()
            if (found := outcome(done)) != (0, 0, b"old") or list(place.glob(".*")):
                wrong[name] = found
    print(wrong)
    return differs("wrong", wrong, {})


run(main)
