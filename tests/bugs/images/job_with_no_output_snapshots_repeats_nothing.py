# Bug F13: fixed.
"""With snapshots turned off, tasks add a row by LMDB, or by what a library's thread has read, and their workers die.
Their replays added it again, or told another count than the file has. Right: they fail and say why, and the row is
there once."""

import ctypes

from harness import *
from tools.pauses import *


def by_lmdb(path, adds):
    import lmdb

    with lmdb.open(str(path)) as database, database.begin(write=True) as transaction:
        if adds:
            transaction.put(b"%d" % transaction.stat()["entries"], b"row")
        return transaction.stat()["entries"]


def by_thread(path, adds):
    library, thread, rows = ctypes.CDLL(None), ctypes.c_ulong(), ctypes.c_long()
    library.fopen.restype = ctypes.c_void_p
    file = ctypes.c_void_p(library.fopen(bytes(path / "count"), b"r"))
    library.pthread_create(ctypes.byref(thread), None, library.fgetc, file)
    library.pthread_join(thread, ctypes.byref(rows))
    library.fclose(file)
    (path / "count").write_bytes(bytes([rows.value + adds]))
    return rows.value + adds


@ray.remote
def add(way, path, pause):
    rows = way(path, adds=True)
    pause()
    return rows


def main():
    os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "off"
    start()
    wrong = {}
    for way in by_lmdb, by_thread:
        ((path := folder(way.__name__)) / "count").write_bytes(b"\0")
        done = add.remote(way, path, pause := Pause(path))
        pause.kill_worker()
        told, rows = outcome(done), way(path, adds=False)
        if rows != 1 or not (told == 1 or str(path) in str(told)):
            wrong[way.__name__] = told, rows
    return differs("wrong", wrong, {})


run(main)
