# Bug F2453: fixed.
"""A task with output snapshots is the only user of its database, and is killed inside a transaction. A result that
merely compares unequal passes for another's change, so the commit raises. Right: all ten rows are committed. If a
result has really come out otherwise, the task raises and commits none."""

import pickle
import sqlite3
import threading
import uuid

from harness import *
from tools.pauses import *


@ray.remote
def work(path, pause, ledger, value, question):
    threading.Thread(target=lambda: [time.sleep(0.05) for _ in range(400)], daemon=True).start()
    sqlite3.register_converter("pickled", pickle.loads)
    db = sqlite3.connect(path, detect_types=sqlite3.PARSE_DECLTYPES)
    db.create_function("uuid", 0, lambda: uuid.uuid4().hex, deterministic=True)  # So its results are not logged.
    db.create_function("logged_uuid", 0, lambda: uuid.uuid4().hex)
    db.executescript("insert into runs values (1)")
    db.executemany("insert into items values (?, '')", [[pickle.dumps(value)]] * 10)
    db.execute(question).fetchall()
    ray.get(ledger.add.remote("half way"))
    pause()
    db.commit()
    return db.execute("select count(*) from items").fetchone()[0]


def trial(name, value, question, rows=10):
    pause = Pause(place := folder(name))
    sqlite3.connect(place / "items.db").executescript(
        "pragma journal_mode = wal; create table items (item pickled, name); create table runs (run)"
    )
    result = work.remote(place / "items.db", pause, Ledger.remote(), value, question)
    pause.kill_worker()
    got = str(outcome(result, 100)).partition(":")[0]
    ((count,),) = sqlite3.connect(place / "items.db").execute("select count(*) from items")
    return differs(name, (got, count), (str(rows or "NondeterminismError"), rows))


def main():
    start()
    cases = [
        ("object with no __eq__", object(), "select item from items"),
        ("total_changes", 0, "select total_changes()", 0),
        ("own function", 0, "update items set name = uuid() returning name", 0),
        ("logged function", 0, "update items set name = logged_uuid() returning name"),
        ("array", np.zeros(3), "select item from items"),
    ]
    return any([trial(*case) for case in cases])


run(main)
