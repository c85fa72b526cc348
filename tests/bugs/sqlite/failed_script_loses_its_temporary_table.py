# Bug F1510: fixed.
"""An actor's SQLite script fills a temporary table, and its last statement fails. After a death the table was gone."""

import sqlite3

from tools.moves import *


@ray.remote
class Worker:
    def work(self):
        self.db = sqlite3.connect(f"{SHARED}/runs.db")
        self.db.execute("create table runs (score)")
        with contextlib.suppress(sqlite3.OperationalError):  # It may have that column already.
            self.db.executescript("create temp table seen (x); insert into seen values (1); alter table runs add score")

    def look(self):
        return self.db.execute("select * from seen").fetchall()


def main():
    machines()
    worker = Worker.options(**on(2)).remote()
    get(worker.work.remote())
    kill_machine(2)
    return differs(outcome(worker.look.remote()), [(1,)])


run(main)
