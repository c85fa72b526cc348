# Bug F7050: fixed.
"""TWICE. Four ordinary faults, one at a time: an actor moves to and fro between two machines, which keep their
disks. An actor commits rows to SQLite on its machine's disk. On its second return to the first machine, the rows
from its first stay on the second are there twice: 0 1 2 3 4 5 2 3 6 7. Right: 0 to 7, once each. The control has
only the first death.
"""

import sqlite3

from tools.to_and_fro import *


class Clerk:
    def __init__(self, path):
        self.path, self.base = path, sqlite3.connect(path)
        self.base.execute("create table if not exists book (line)")

    def ping(self):
        pass

    def write(self, line):
        with self.base:
            self.base.execute("insert into book values (?)", [line])

    def read(self):
        return [line for (line,) in sqlite3.connect(self.path).execute("select line from book")]


run(lambda: is_wrong_after(4, Clerk))
