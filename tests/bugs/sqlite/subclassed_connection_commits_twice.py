# Bug F1512: fixed.
"""A task opens a SQLite file in WAL mode with `factory=`, and commits three rows. Its node dies, and somebody reads
the table before the task is back. There were then six rows. The control has no `factory`."""

import contextlib
import ctypes
import sqlite3

from tools.answers import *


@ray.remote
def add(folder, has_factory):
    options = {"factory": type("Own", (sqlite3.Connection,), {})} if has_factory else {}
    database = sqlite3.connect(f"{folder}/scores.db", timeout=60, **options)
    ctypes.CDLL(None).getentropy(key := ctypes.create_string_buffer(8), 8)
    database.executemany("insert into scores values (?)", [(0,), (1,), (2,)])
    os.mkdir(f"{folder}/{key.raw.hex()}")
    database.commit()
    Path(folder, "committed").touch()
    for _ in range(1200):
        if not Path(folder, "go").exists():
            time.sleep(0.05)
    return "saved"


def query(text):
    with contextlib.closing(sqlite3.connect(f"{DIR}/scores.db", isolation_level=None, timeout=60)) as database:
        return [row[0] for row in database.execute(text)]


def main():
    start()
    query("pragma journal_mode = wal")
    query("create table scores (score)")
    ref = add.remote(DIR, not CONTROL)
    wait_until(Path(DIR, "committed").exists)
    sys.modules["harness"].CONTROL = False
    time.sleep(1)
    kill(node_of("tasks", "add"))
    time.sleep(0.1)
    query("select * from scores")
    Path(DIR, "go").touch()
    return differs((answer(ref, 90), query("select * from scores")), ("saved", [0, 1, 2]))


run(main)
