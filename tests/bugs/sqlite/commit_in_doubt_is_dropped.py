# Bug F1513: fixed.
"""A task's SQLite commit waits for a reader, and its node dies. Somebody else adds a row before the task is back. The
task took that for its own, and returned with its row missing."""

import sqlite3

from tools.answers import *


@ray.remote
def save(path):
    db = sqlite3.connect(path, timeout=30)
    with db:
        db.execute("insert into results values ('task')")
    return "saved"


def main():
    start()
    db = sqlite3.connect(path := f"{DIR}/results.db", timeout=30, isolation_level=None)
    db.execute("create table results (who)")
    db.execute("begin")
    db.execute("select * from results").fetchall()
    ref = save.remote(path)
    wait_until(lambda: os.path.exists(f"{path}-journal"))
    time.sleep(1)
    kill(node_of("tasks", "save"))
    db.execute("commit")
    db.execute("insert into results values ('other')")
    said = answer(ref)
    return differs((said, sorted(who for (who,) in db.execute("select * from results"))), ("saved", ["other", "task"]))


run(main)
