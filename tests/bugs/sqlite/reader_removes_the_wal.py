# Bug F480: fixed.
"""An actor with output snapshots commits drawn keys to a WAL, and loses its node. The script reads the file and closes
it, which removes the WAL. Right: the actor goes on, and the table has the keys that it returned."""

import contextlib
import ctypes
import sqlite3

from harness import *


@ray.remote
class Table:
    def __init__(self, path):
        self.database = sqlite3.connect(path, isolation_level=None)
        self.database.executescript("pragma journal_mode = wal; create table keys (key)")

    def add(self):
        ctypes.CDLL(None).getentropy(key := ctypes.create_string_buffer(4), 4)
        self.database.execute("insert into keys values (?)", [key.raw])
        return key.raw


def main():
    def read():
        with contextlib.closing(sqlite3.connect(f"{DIR}/keys.db", timeout=60)) as database:
            return [key for (key,) in database.execute("select * from keys")]

    start()
    table = Table.remote(f"{DIR}/keys.db")
    keys = get([table.add.remote() for _ in range(3)])
    kill(node_of("actors", "Table"))
    before, last = read(), get(table.add.remote())
    return differs((before, read()), (keys, [*keys, last]))


run(main)
