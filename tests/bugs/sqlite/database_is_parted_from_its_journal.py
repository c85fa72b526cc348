# Bug F2400: fixed.
"""Actors have SQLite files in WAL mode on their machine's disk, and it dies. The next machine has another database at
one's path, and a stale journal at the other's. Each was put back apart from its journal, and so lacked its rows."""

import sqlite3

from tools.moves import *


@ray.remote(checkpoint="pickle_every_call")
class Table:
    def __init__(self, name):
        self.database = sqlite3.connect(f"{OWN}/{name}", isolation_level=None)
        self.database.executescript("create table rows (n); pragma journal_mode = wal")

    def add(self, number):
        self.database.execute("insert into rows values (?)", [number])
        return [n for (n,) in self.database.execute("select n from rows")]


def main():
    machines()
    with contextlib.closing(sqlite3.connect(f"{DIR}/disk3/taken")) as other:
        other.executescript("create table rows (n); insert into rows values (7)")
    Path(DIR, "disk3/stale-wal").touch()
    tables = [Table.options(**on(2)).remote(name) for name in ("taken", "stale")]
    get([it.add.remote(1) for it in tables])
    kill_machine(2)
    found = [outcome(it.add.remote(2)) for it in tables]
    found.append(sqlite3.connect(f"{DIR}/disk3/taken").execute("select n from rows").fetchall())
    return differs(found, [[1, 2], [1, 2], [(7,)]])


run(main)
