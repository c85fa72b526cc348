# Bug R1908: fixed.
"""A task crashes itself once, by a marker file. Its database keeps a row of the lost run in place of its own."""

import sqlite3
from pathlib import Path

from harness import *


@ray.remote
def measure(folder):
    database, readings = sqlite3.connect(f"{folder}/rows.db"), []
    database.execute("create table rows(a)")
    for step in range(4):
        with ray.unrecorded():
            readings.append(str(time.time_ns() % 10**9))
        with open(f"{folder}/log", "a") as log:
            print(readings[-1], file=log)
        with database:
            database.execute("insert into rows values(?)", readings[-1:])
        if step == 1 and not CONTROL and not Path(folder, "crashed").exists():
            Path(folder, "crashed").touch()
            os._exit(1)
    return readings


def is_wrong():
    try:
        readings = get(measure.remote(folder := new_scratch()), 90)
    except sqlite3.OperationalError as error:
        print(error)
        return True
    rows = [it for (it,) in sqlite3.connect(f"{folder}/rows.db").execute("select * from rows")]
    return differs((rows, Path(folder, "log").read_text().split()), (readings, readings))


def main():
    start()
    return any(is_wrong() for _ in range(6))


run(main)
