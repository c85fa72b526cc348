# Bug F1510: fixed.
"""An actor copies a SQLite table to a temporary one, and then adds a column to the original. After a death the copy
had that column too."""

import sqlite3

from tools.moves import *


@ray.remote
class Worker:
    def work(self):
        self.db = sqlite3.connect(f"{SHARED}/runs.db", isolation_level=None)
        self.db.execute("create table runs (score)")
        self.db.execute("insert into runs values (1)")
        self.db.execute("create temp table earlier as select * from runs")
        self.db.execute("alter table runs add note")

    def look(self):
        return self.db.execute("select * from earlier").fetchall()


def main():
    machines()
    worker = Worker.options(**on(2)).remote()
    get(worker.work.remote())
    kill_machine(2)
    return differs(outcome(worker.look.remote()), [(1,)])


run(main)
