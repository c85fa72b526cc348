# Bug F10: fixed.
"""A task copies a SQLite table to temporary ones, changes and drops it, and loses its node. The replay fills them from
the table as it is now. Right: they hold the rows that were copied."""

from harness import *
from tools.pauses import *

import sqlite3

pause = Pause(DIR)


@ray.remote
def drain(path):
    database = sqlite3.connect(path, isolation_level=None)
    database.execute("create table jobs as select 1 n")
    database.execute("create temp table taken as select * from jobs")
    database.execute("update jobs set n = 'it''s'")
    database.execute("insert into taken select * from jobs")
    database.executescript(
        "create temp table keyed (n integer primary key, m); insert into keyed select 7, n from jobs"
    )
    database.execute("update jobs set n = ?", ["a\0b"])
    database.execute("insert into taken select n from jobs union all select -9e999 from jobs")
    database.execute("drop table jobs")
    pause()
    return database.execute("select * from taken union all select n || m from keyed").fetchall()


def main():
    start()
    rows = drain.remote(folder("queue") / "jobs.db")
    pause.kill_node()
    return differs("rows", outcome(rows), [(1,), ("it's",), ("a\0b",), (-np.inf,), ("7it's",)])


run(main)
