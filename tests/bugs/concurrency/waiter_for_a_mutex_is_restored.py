# Bug K2550: fixed.
"""A task waits for LMDB's lock while a snapshot is taken, and its worker is killed. Once restored, it took the lock
under its former thread's ID, so it could never give that up, and every writer hung. Right: all three rows are added."""

import threading

import lmdb
from harness import *
from tools.pauses import *


def add(database, row):
    with database.begin(write=True) as transaction:
        transaction.put(row, b"")


@ray.remote
def write(path, ledger):
    def report():
        while not os.path.exists(path / "waiting"):
            time.sleep(0.02)
        ledger.add.remote(os.getpid())

    database = lmdb.open(str(path))
    threading.Thread(target=report).start()
    add(database, b"first")
    add(database, b"second")
    return database.stat()["entries"]


def main():
    start()
    path, ledger = folder("rows"), Ledger.remote()
    with lmdb.open(str(path)).begin(write=True) as transaction:
        transaction.put(b"driver's", b"")
        table = os.open(path / "lock.mdb", os.O_RDONLY)  # To close it would end this process's locks.
        unwanted, result = os.pread(table, 128, 0), write.remote(path, ledger)
        assert until(lambda: os.pread(table, 128, 0) != unwanted), "the task never waited for the lock"
        (path / "waiting").touch()
        [pid] = until(lambda: get(ledger.read.remote()))
        if not CONTROL:
            os.kill(pid, signal.SIGKILL)
    return differs("rows", outcome(result, 20), 3)


run(main)
