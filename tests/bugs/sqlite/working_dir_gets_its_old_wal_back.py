# Bug U1106: fixed.
"""Each task commits a row to a SQLite database that came in its `working_dir` with a WAL. SQLite removed that file, it
was unpacked again, and committed rows vanished. The tasks should count 2, 3, 4 and 5."""

from tools.projects import *
import sqlite3
import upwell


@upwell.remote
def add():
    db = sqlite3.connect("runs.db")
    with db:
        db.execute("insert into t values (1)")
    (count,) = db.execute("select count(*) from t").fetchone()
    db.close()
    return count


def main():
    folder = project({"notes.txt": ""})
    db = sqlite3.connect(folder / "runs.db")
    db.executescript("pragma journal_mode=wal; create table t (x); insert into t values (0)")
    if CONTROL:
        db.close()
    upwell.init(num_cpus=1, runtime_env={"working_dir": str(folder)})
    counts = []
    for _ in range(4):
        counts.append(outcome(lambda: upwell.get(add.remote())))
        time.sleep(0.4)
    return differs(counts, [2, 3, 4, 5])


run(main)
