# Bug K671: open.
# Symptom: "got ('NondeterminismError', 1), expected"
# Symptom: "got (None, 2), expected"
"""A task's command has a SQLite file in WAL mode, whose table of locks is a map. It adds a row, and the node dies. No
snapshot holds that child, so it cannot go on from where it was. Right: it returns, and there is one row."""

import sqlite3

from tools.shared_folder import *

PROGRAM = """
import os, sqlite3, sys, time
base = sqlite3.connect(f"{sys.argv[1]}/base", isolation_level=None)
base.execute("insert into rows values (1)")
while not os.path.exists(f"{sys.argv[1]}/go"):
    time.sleep(0.05)
"""


@ray.remote
def work():
    subprocess.run([sys.executable, "-c", PROGRAM, SHARED], check=True)


def main():
    _, doomed, _ = cluster()
    base = sqlite3.connect(f"{SHARED}/base", isolation_level=None)
    base.executescript("pragma journal_mode = wal; create table rows (it)")
    done, count = on(doomed, work).remote(), lambda: base.execute("select count(*) from rows").fetchone()[0]
    until(count)
    kill(doomed)
    Path(SHARED, "go").touch()
    return differs((answer(done, 90), count()), (None, 1))


run(main)
