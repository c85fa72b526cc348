# Bug F10: open.
"""A task copies a SQLite table to a temporary one, empties it, and loses its node. The replay fills the temporary table
from the empty one. Right: it holds the row."""

from harness import *
from _tools import *

import sqlite3

pause = Pause(DIR)


@ray.remote
def drain(path):
    database = sqlite3.connect(path, isolation_level=None)
    database.execute("create table jobs as select 1 n")
    database.execute("create temp table taken as select * from jobs")
    database.execute("delete from jobs")
    pause()
    return database.execute("select * from taken").fetchall()


def main():
    start()
    rows = drain.remote(folder("queue") / "jobs.db")
    pause.kill_node()
    return differs("rows", outcome(rows), [(1,)])


run(main)
