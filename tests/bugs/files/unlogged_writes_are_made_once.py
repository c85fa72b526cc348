# Bug F13: fixed.
"""Tasks and actors add rows by LMDB, by DuckDB and by a library's own thread, and their workers die just after
one. No tape has those writes, so they were made again. Right: each row is there once."""

from harness import *
from tools.pauses import *

ROWS = 3


def by_lmdb(path):
    import lmdb

    with lmdb.open(str(path)) as database:
        while True:
            with database.begin(write=True) as transaction:
                transaction.put(b"%d" % transaction.stat()["entries"], b"row")
            yield database.stat()["entries"]


def by_duckdb(path):
    import duckdb

    while True:
        with duckdb.connect(str(path / "rows"), config={"threads": 3}) as database:
            database.execute("create table if not exists rows (x int)")
            database.execute("insert into rows values (1)")
            (count,) = database.execute("select count(*) from rows").fetchone()
        yield count


def by_thread(path):
    import ctypes

    library, thread = ctypes.CDLL(None), ctypes.c_ulong()
    library.fopen.restype = ctypes.c_void_p
    file = ctypes.c_void_p(library.fopen(bytes(path / "rows"), b"a+"))
    while True:
        library.fputs(b"x", file)
        library.pthread_create(ctypes.byref(thread), None, library.fflush, file)
        library.pthread_join(thread, None)
        yield library.lseek(library.fileno(file), 0, os.SEEK_END)


class Table:
    def __init__(self, way, path):
        self.rows = way(path)

    def add(self, pause=None):
        count = next(self.rows)
        if pause:
            pause()
        return count


class AsyncTable(Table):
    async def add(self, pause=None):
        return super().add(pause)


@ray.remote(num_returns=ROWS)
def in_task(way, path, pauses):
    return list(map(Table(way, path).add, pauses))


def in_calls(cls):
    return lambda way, path, pauses: list(map(ray.remote(cls).remote(way, path).add.remote, pauses))


JOBS = {"task": in_task.remote, "actor": in_calls(Table), "async": in_calls(AsyncTable)}


def main():
    start()
    wrong = {}
    for way in by_lmdb, by_duckdb, by_thread:
        for job, begin in JOBS.items():
            name = f"{job} {way.__name__}"
            pause = Pause(folder(f"{name} pause"))
            calls = begin(way, folder(name), [None, pause, None])
            pause.kill_worker()
            if (counts := outcome(calls)) != [1, 2, 3]:
                wrong[name] = counts
    return differs("wrong", wrong, {})


run(main)
