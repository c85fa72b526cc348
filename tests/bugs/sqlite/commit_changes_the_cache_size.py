# Bug F2700: fixed.
"""A task commits to two WAL databases, one of which has a `default_cache_size`. That comes out one off, and the other
suggests a size that nobody gave it. Right: the task reads what plain Python does, and the driver finds its setting."""

import contextlib
import sqlite3

from harness import *


def sizes_of(path):
    with contextlib.closing(sqlite3.connect(path)) as database:
        return [database.execute(f"PRAGMA {it};").fetchone()[0] for it in ("cache_size", "main.default_cache_size")]


def work(path, setting):
    sizes = []
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.executescript(f"pragma journal_mode = wal; {setting}; create table rows (n)")
        for number in range(3):
            with database:
                database.execute("insert into rows values (?)", [number])
            sizes += [*sizes_of(path), *database.execute("pragma cache_size").fetchone()]
    return sizes


def main():
    start()
    settings = "", "pragma default_cache_size = 1000"
    got = get([ray.remote(work).remote(f"{DIR}/task{number}", it) for number, it in enumerate(settings)])
    expected = [work(f"{DIR}/plain{number}", it) for number, it in enumerate(settings)]
    return differs((got, sizes_of(f"{DIR}/task1")), (expected, [1000, 1000]))


run(main)
