# Bug F2102: fixed.
"""A task's script of SQL commits, and its worker is killed in the next statement. The whole script was run again.
Right: each part takes effect once, and odd scripts do in a task what they do in plain Python."""

import sqlite3

from harness import *
from tools.pauses import *

SCRIPTS = [
    "pragma journal_mode = wal; create table t (x); insert into t values ('a;b'); -- the end; or not",
    "create trigger g after insert on t when new.x = 1 begin insert into t values (2); select 1; end; vacuum",
    "insert into t values (1);; /* ; */ select * from t; insert into t values (last_insert_rowid() + changes());",
    "create temp table u as select * from t; savepoint s; delete from t; rollback to s; release s",
    "begin; insert into t select * from u; select cast(x'ff' as text); insert into missing values (1); commit",
    "insert into t values (3); insert into t values ('unclosed); drop table t",
    "insert into t values (?); begin; insert into t values (:name)",
    "",
    "insert into t values (5); \0",
]


def run_scripts(path):
    database, seen = sqlite3.connect(path), []
    for script in SCRIPTS:
        try:
            seen.append(((cursor := database.executescript(script)).fetchall(), cursor.rowcount, cursor.lastrowid))
        except Exception as error:
            seen.append(repr(error))
        seen.append((database.in_transaction, database.total_changes, database.execute("select * from t").fetchall()))
    return seen


@ray.remote
def add(path, pause):
    (database := sqlite3.connect(path)).create_function("pause", 0, pause)
    database.executescript("update t set n = n + 1; select pause(); update t set n = n + 10")


def main():
    start()
    (watcher := sqlite3.connect(path := f"{DIR}/counts.db", timeout=30)).execute("create table t as select 0 n")
    done = add.remote(path, pause := Pause(DIR))
    pause.kill_worker()
    totals = outcome(done), watcher.execute("select n from t").fetchall()
    pairs = zip(get(ray.remote(run_scripts).remote(f"{DIR}/task.db")), run_scripts(f"{DIR}/plain.db"))
    return differs("unlike", [it for it in pairs if it[0] != it[1]], []) | differs("totals", totals, (None, [(11,)]))


run(main)
