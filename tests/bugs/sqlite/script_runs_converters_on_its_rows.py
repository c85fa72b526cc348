# Bug F2102: fixed.
"""`executescript` throws away the rows of a `select`. In a task, one inside a transaction had them converted."""

import sqlite3

from harness import *


def migrate(path):
    database = sqlite3.connect(path, detect_types=0 if CONTROL else sqlite3.PARSE_DECLTYPES)
    database.execute("create table runs(began timestamp)")
    try:
        database.executescript("begin; insert into runs values('2027-01-09T12:00'); select * from runs; commit;")
    except ValueError as error:
        return repr(error)
    return database.in_transaction


def main():
    start()
    return differs(get(ray.remote(migrate).remote(f"{DIR}/task.db")), migrate(f"{DIR}/plain.db"))


run(main)
