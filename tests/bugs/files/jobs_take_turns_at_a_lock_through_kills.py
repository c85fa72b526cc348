# Bug K54: fixed.
# It takes a minute or so.
"""A task and an actor take turns at one file, by h5py, DuckDB or LMDB, and their workers are killed at any moment. One
was given the lock that the other had died with, and wrote first. The other then died, or added its rows again. Right:
each row is there once."""

import contextlib
import ctypes
import fcntl
import random

from harness import *
from tools.pauses import *

KILLS = 3


def when_free(open_file):
    while True:
        try:
            return open_file()
        except Exception as error:
            if "lock" not in str(error):
                raise
            time.sleep(0.01)


def by_h5py(path):
    import h5py

    def add(*rows):
        with when_free(lambda: h5py.File(path / "rows", "a")) as file:
            for row in rows:
                file[str(len(file))] = row
            return [int(file[name][()]) for name in ([] if rows else file)]

    return add


@contextlib.contextmanager
def natively_locked(path):
    library = ctypes.CDLL(None)
    library.flock(file := library.open(bytes(path), os.O_RDWR | os.O_CREAT, 0o600), fcntl.LOCK_EX)
    yield
    library.close(file)


def by_duckdb(path):
    """It reads a file's header ahead of its own lock, so those who race for one need another."""
    import duckdb

    def add(*rows):
        with natively_locked(path / "lock"), duckdb.connect(str(path / "rows"), config={"threads": 2}) as database:
            database.execute("create table if not exists rows (x int)")
            for row in rows:
                database.execute(f"insert into rows values ({row})")
            return [row for (row,) in database.execute("select x from rows").fetchall()]

    return add


def by_lmdb(path):
    import lmdb

    database = lmdb.open(str(path))

    def add(*rows):
        with database.begin(write=True) as transaction:
            for row in rows:
                transaction.put(b"%d" % transaction.stat()["entries"], b"%d" % row)
            return [int(row) for _, row in transaction.cursor()]

    return add


def fill(way, path, first, ledger):
    add, rows = way(path), []
    while "enough" not in ray.get(ledger.read.remote()):
        add(row := first + len(rows))
        rows.append(row)
        ledger.add.remote(row)
        time.sleep(0.02)
    return rows


@ray.remote(max_retries=-1)
def filling_task(*args):
    return fill(*args)


@ray.remote
class FillingActor:
    def fill(self, *args):
        return fill(*args)


@ray.remote(max_calls=1)
def read(way, path):
    return sorted(way(path)())


def kill_writer(path):
    """One that has the file open, just after a write."""

    def stamps():
        with contextlib.suppress(OSError):
            return {it.name: it.stat().st_mtime_ns for it in path.iterdir()}

    def has_it_open(process):
        with contextlib.suppress(psutil.Error):
            return "illing" in " ".join(process.cmdline()) and any(str(path) in it.path for it in process.open_files())

    before = stamps()
    until(lambda: stamps() != before)
    users = until(lambda: list(filter(has_it_open, psutil.Process(1).children(recursive=True))))
    with contextlib.suppress(psutil.Error):
        if users and not CONTROL:
            random.choice(users).kill()


def try_out(way):
    path, ledger = folder(way.__name__), Ledger.remote()
    get(read.remote(way, path))
    actor = FillingActor.remote()
    jobs = [filling_task.remote(way, path, 0, ledger), actor.fill.remote(way, path, 1000, ledger)]
    for _ in range(KILLS):
        goal = len(get(ledger.read.remote())) + 3
        until(lambda: len(get(ledger.read.remote())) >= goal)  # noqa: B023
        kill_writer(path)
    ledger.add.remote("enough")
    told = outcome(jobs, 60)
    return differs(way.__name__, outcome(read.remote(way, path)), told if type(told) is str else [*told[0], *told[1]])


def main():
    start()
    return sum(map(try_out, (by_h5py, by_duckdb, by_lmdb)))


run(main)
