# Bug F2707: fixed.
"""A task publishes a copy of its database after each round, by `VACUUM INTO` a temporary name and a rename. Its machine
dies. The published copy silently lacks the last round."""

import sqlite3

from tools.moves import *


@ray.remote
def train():
    db = sqlite3.connect(f"{OWN}/live.db")
    db.execute("create table t(x)")
    for round in range(3):
        with db:
            db.execute("insert into t values (?)", (round,))
        db.execute("vacuum into ?", (f"{OWN}/next",))
        os.replace(f"{OWN}/next", f"{OWN}/published.db")
    Path(SHARED, "reached").touch()
    while not os.path.exists(f"{SHARED}/gate"):
        time.sleep(0.2)
    return sqlite3.connect(f"{OWN}/published.db").execute("select * from t").fetchall()


def main():
    machines()
    ref = train.options(**on(2)).remote()
    until(Path(SHARED, "reached").exists)
    kill_machine(2)
    Path(SHARED, "gate").touch()
    return differs(outcome(ref), [(0,), (1,), (2,)])


run(main)
