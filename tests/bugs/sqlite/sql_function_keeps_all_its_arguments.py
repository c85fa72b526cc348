# Bug F7726: fixed.
"""A cost, with no fault. A query streams 300 MB of blobs through a function, and gives one number. Each call's
arguments are now kept and logged, up to 10,000 of any size, so the worker grows by three times the table. A table of
images or episodes runs it out of memory. The control uses SQLite's own `length`.
"""

import resource
import sqlite3

from harness import *


@ray.remote
def total(path, function):
    database = sqlite3.connect(path)
    database.create_function("size", 1, len)
    database.execute(f"select sum({function}(frame)) from frames").fetchone()
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10


def main():
    start()
    with sqlite3.connect(path := f"{DIR}/frames.db") as database:
        database.execute("create table frames (frame)")
        database.executemany("insert into frames values (randomblob(200000))", [[]] * 1500)
    print(peak_mb := get(total.remote(path, "length" if CONTROL else "size")), "MB at the most")
    return peak_mb > 250


run(main)
