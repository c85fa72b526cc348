# Bug F2700: fixed.
"""A task commits to a WAL database that suggests no cache size. The driver's next connection had one all the same.
Right: it has SQLite's default."""

import sqlite3

from harness import *


@ray.remote
def add(path):
    with sqlite3.connect(path) as database:
        database.execute("insert into rows values (1)")


def main():
    start()
    (database := sqlite3.connect(path := f"{DIR}/rows")).executescript(
        "pragma journal_mode = wal; create table rows (n)"
    )
    expected = database.execute("pragma cache_size").fetchall()
    if not CONTROL:
        get(add.remote(path))
    return differs(sqlite3.connect(path).execute("pragma cache_size").fetchall(), expected)


run(main)
