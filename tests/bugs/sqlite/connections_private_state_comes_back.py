# Bug F1510: fixed.
"""Actors of their own class of SQLite connection keep rows in a temporary table, which a trigger fills, and in attached
databases. One is replayed, and the other has drawn native keys and goes on from an output snapshot. Right: each row
once."""

import ctypes
import sqlite3

from tools.answers import *


class Book(sqlite3.Connection):
    def __init__(self, path):
        sqlite3.Connection.__init__(self, path)
        self.executescript(f"""
            attach '{path}.other' as other; attach ':memory:' as brief;
            create table rows (key); create table other.rows (key); create table brief.rows (key);
            create temp table seen (key);
            create temp trigger note after insert on main.rows begin insert into seen values (new.key); end
        """)


@ray.remote
class Keeper:
    def __init__(self, path, draws):
        self.book, self.draws, self.keys = Book(path), draws, []

    def add(self):
        with self.book:
            self.book.execute("delete from main.rows where 0")
            key = ctypes.create_string_buffer(os.urandom(4))
            self.draws and ctypes.CDLL(None).getentropy(key, 4)
            self.keys.append(key.raw.hex())
            for table in "main.rows", "other.rows", "brief.rows":
                self.book.execute(f"insert into {table} values (?)", self.keys[-1:])
            for text in "savepoint trial", "insert into seen values ('undone')", "rollback to trial":
                self.book.execute(text)
        tables = "main.rows", "other.rows", "brief.rows", "seen"
        found = {table: [key for (key,) in self.book.execute(f"select * from {table}")] for table in tables}
        return os.getpid(), self.keys, {table: keys for table, keys in found.items() if keys != self.keys}


def main():
    start()
    keepers = [Keeper.remote(f"{DIR}/{draws}.db", draws) for draws in (False, True)]
    for pid, _, _ in [get([it.add.remote() for it in keepers]) for _ in range(2)][-1]:
        CONTROL or os.kill(pid, signal.SIGKILL)
    return differs([answer(it.add.remote())[-1] for it in keepers], [{}, {}])


run(main)
