# Bug F4303: fixed.
"""A task writes to a blob of a database that has a rollback journal. Nothing fails. Right: it ends."""

import contextlib
import sqlite3

from harness import *


@ray.remote
def write(path):
    with contextlib.closing(sqlite3.connect(path)) as db, db:
        db.execute("update counter set n = n + 1")
        with db.blobopen("files", "data", 1) as blob:
            blob.write(b"x")


def main():
    start()
    path = Path(new_scratch(), "db")
    with contextlib.closing(sqlite3.connect(path)) as db:
        db.executescript(
            """create table counter (n); insert into counter values (0);
            create table files (data); insert into files values (zeroblob(10))"""
        )
    return differs(len(ray.wait([write.remote(path)], timeout=30)[0]), 1)


run(main)
