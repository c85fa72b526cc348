# Bug F7727: fixed.
"""WRONG result, in silence. One ordinary fault: a worker dies. A task's SQL function draws an ID, or asks the
database for a count, and keeps what it gave. A replay calls it again with nothing recorded, and drops the result
without comparing it with the logged one. So the task returns values that are not those in the table. The control
kills nothing.
"""

import sqlite3
import uuid

from harness import *
from tools.pauses import *


@ray.remote
def work(place, pause, kind):
    def new_key():
        count = lambda: database.execute("select count(*) from orders").fetchone()[0]
        given.append(uuid.uuid4().hex[:6] if kind == "uuid" else count())
        return given[-1]

    database, given = sqlite3.connect(f"{place}/orders.db"), []
    database.create_function("new_key", 0, new_key)
    database.execute("create table orders (key)")
    for _ in range(3):
        with database:
            database.execute("insert into orders values (new_key())")
    pause()
    return given


def trial(kind):
    pause = Pause(place := folder(kind))
    result = work.remote(place, pause, kind)
    pause.kill_worker()
    given = outcome(result)
    return differs(kind, given, [it for (it,) in sqlite3.connect(place / "orders.db").execute("select * from orders")])


def main():
    start()
    return any([trial("uuid"), trial("count")])


run(main)
