"""A row whose key native code has drawn is committed to SQLite once, though no replay would draw that key again."""

import contextlib
import ctypes
import os
import sqlite3
import sys
import time

import pytest

import upwell
from support import attempt, here, on_node, until


def query(path, text):
    with contextlib.closing(sqlite3.connect(path, isolation_level=None, timeout=60)) as database:
        return database.execute(text).fetchall()


def draw():
    ctypes.CDLL(None).getentropy(key := ctypes.create_string_buffer(8), 8)
    return key.raw.hex()


def add(folder, moment):
    def reach(now):
        if now == moment:
            attempt(folder / "reached")
            while not (folder / "go").exists():
                time.sleep(0.05)

    def watch(_frame, event, function):
        if event == "c_return" and function.__name__ == "commit":
            reach("commit")

    database, keys = sqlite3.connect(folder / "keys", timeout=60), []
    database.create_function("shout", 1, str.upper)
    database.execute("pragma foreign_keys = on")
    database.row_factory = lambda _, row: row[0]
    for number in range(3):
        keys.append(draw() if number else "first")
        database.execute("insert into keys values (shout(?))", keys[-1:])
    # Its output snapshot has the transaction open, and the next table lengthens the journal.
    os.mkdir(folder / "made" / keys[-1])
    database.executemany("insert into notes values (?)", ([key] for key in keys))
    reach("transaction")
    sys.setprofile(watch)
    database.commit()
    sys.setprofile(None)
    reach("afterwards")
    return keys, database.execute("pragma foreign_keys").fetchone(), database.total_changes


@upwell.remote
class Plain:
    def add(self, *args):
        return add(*args)


@upwell.remote
class Async:
    async def add(self, *args):
        return add(*args)


@pytest.mark.parametrize(
    ("host", "journal", "moment"),
    [
        (None, "delete", "commit"),
        (None, "wal", "afterwards"),
        (Plain, "wal", "commit"),
        (Plain, "delete", "transaction"),
        (Async, "delete", "commit"),
        (Async, "delete", "transaction"),
        (Async, "wal", "transaction"),
    ],
)
def test_rows_with_drawn_keys_are_added_once(testbed, folder, host, journal, moment):
    (folder / "made").mkdir()
    for text in f"pragma journal_mode = {journal}", "create table keys (key)", "create table notes (key)":
        query(folder / "keys", text)
    node = next(it["id"] for it in testbed.cluster.nodes() if it["id"] != here())
    there = on_node(node, soft=True)
    result = (host.options(**there).remote().add if host else upwell.remote(add).options(**there)).remote(
        folder, moment
    )
    until((folder / "reached").exists)
    if is_in_doubt := (journal, moment) == ("wal", "commit"):  # The WAL's frames would tell.
        assert query(folder / "keys", "pragma wal_checkpoint(truncate)") == [(0, 0, 0)]
    testbed.kill_node(node)
    query(folder / "keys", "select * from keys")  # As a rule it is the last to close, and so removes the WAL.
    (folder / "go").touch()
    if is_in_doubt:  # Another's equal commit would have left the same file.
        with pytest.raises(upwell.exceptions.OutcomeUnknownError, match="a commit to"):
            upwell.get(result, timeout=90)
        keys = query(folder / "keys", "select * from notes")
        assert len(keys) == 3 and query(folder / "keys", "select * from keys") == [(key.upper(),) for (key,) in keys]
        return
    keys, has_foreign_keys, changes = upwell.get(result, timeout=90)
    assert query(folder / "keys", "select * from keys") == [(key.upper(),) for key in keys]
    assert query(folder / "keys", "select * from notes") == [(key,) for key in keys]
    assert (os.listdir(folder / "made"), has_foreign_keys, changes) == (keys[-1:], 1, 6)
