# Bug F480: fixed.
"""Async actors keep SQLite files on their machine's own disk, with keys that native code has drawn, and lose that
machine with transactions open. Their output snapshots were of no use with copies of the files, and their replays
differed. Right: each has the keys that it had returned."""

import ctypes
import sqlite3

from tools.own_disks import *


@ray.remote
class Table:
    def __init__(self, journal, is_recorded):
        connect = sqlite3.connect if is_recorded else sqlite3.Connection  # The latter is as a library's own SQLite.
        self.database = connect(OWN / f"{journal}-{is_recorded}")
        self.database.executescript(f"pragma journal_mode = {journal}; create table keys (key)")

    async def add(self, commits):
        ctypes.CDLL(None).getentropy(key := ctypes.create_string_buffer(8), 8)
        self.database.execute("insert into keys values (?)", [key.raw])
        if commits:
            self.database.commit()
        return (key.raw,)

    async def read(self):
        return self.database.execute("select * from keys").fetchall()


def main():
    start_machines()
    tables = [on(4, Table).remote(*kind) for kind in (("delete", True), ("wal", True), ("delete", False))]
    added = [[outcome(table.add.remote(commits)) for commits in (True, False)] for table in tables]
    kill_machine(4)
    added = [[*keys, outcome(table.add.remote(True))] for keys, table in zip(added, tables, strict=True)]
    return differs([outcome(table.read.remote()) for table in tables], added)


run(main)
