# Bug F1513: fixed.
"""A task adds one to a counter in SQLite, and its machine dies as SQLite begins to write. The script then adds one
too, which the task took for its own. Right: 2."""

import sqlite3

from tools.moves import *

DB = f"{SHARED}/counts.db"


def pause_in_commit(_frame, event, function):
    if event == "c_call" and function.__name__ == "commit":
        time.sleep(4)


@ray.remote
def add():
    sys.setprofile(pause_in_commit)
    with contextlib.closing(sqlite3.connect(DB, timeout=30)) as db, db:
        db.execute("update counter set n = n + 1")


def main():
    machines()
    db = sqlite3.connect(DB, isolation_level=None, timeout=30)
    db.executescript("create table counter (n); insert into counter values (0)")
    ref = add.options(**on(2)).remote()
    until(lambda: os.path.exists(f"{DB}-journal"))
    time.sleep(1)
    kill_machine(2)
    db.execute("update counter set n = n + 1")
    print("the task gave", outcome(ref))
    return differs(db.execute("select n from counter").fetchall(), [(2,)])


run(main)
