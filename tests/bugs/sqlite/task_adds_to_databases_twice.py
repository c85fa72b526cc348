# Bug F13: fixed.
"""Tasks add rows by DuckDB and by LMDB, and their workers die. LMDB maps its file, which no tape can follow, so its
replay meets its own rows. Right: each is there once."""

from harness import *
from tools.pauses import *


@ray.remote
def duck(path, pause):
    import duckdb

    with duckdb.connect(str(path / "rows")) as database:
        database.execute("create table if not exists rows (x int)")
        database.execute("insert into rows select * from range(3)")
        pause()
        return database.execute("select count(*) from rows").fetchone()[0]


@ray.remote
def lightning(path, pause):
    import lmdb

    with lmdb.open(str(path)) as database:
        for _ in range(3):
            with database.begin(write=True) as transaction:
                transaction.put(b"%d" % transaction.stat()["entries"], b"row")
        pause()
        return database.stat()["entries"]


def main():
    start()
    rows = {}
    for task in duck, lightning:
        done = task.remote(folder(name := task.__name__), pause := Pause(folder(f"{name}-pause")))
        pause.kill_worker()
        rows[name] = outcome(done)
    return differs("rows", rows, dict.fromkeys(rows, 3))


run(main)
