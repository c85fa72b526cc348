# Bug F480: fixed.
"""An actor has C draw a key, commits a row with it to SQLite, and loses its worker just as that returns. Its replay
draws another key, and adds a second row. Right: the table has only the key that the call returns."""

from harness import *
from tools.pauses import *

import ctypes
import sqlite3

pause = Pause(DIR)


@ray.remote
class Table:
    def add(self, path):
        ctypes.CDLL(None).getentropy(key := ctypes.create_string_buffer(8), 8)
        (database := sqlite3.connect(path)).execute("insert into keys values (?)", [key.raw])
        sys.setprofile(lambda _, event, function: event == "c_return" and function.__name__ == "commit" and pause())
        database.commit()
        sys.setprofile(None)
        database.close()
        return key.raw


def main():
    start()
    (database := sqlite3.connect(path := folder("data") / "keys")).execute("create table keys (key)")
    added = Table.remote().add.remote(path)
    pause.kill_worker()
    key = outcome(added)
    return differs("keys", database.execute("select * from keys").fetchall(), [(key,)])


run(main)
