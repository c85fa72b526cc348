# Bug F7717: fixed.
"""TWICE, in silence. One ordinary fault: a worker dies. A function that a task has given SQLite appends a line to a
file. A replay calls it again, unrecorded, so each line is there twice. (One that tells an actor is right.) The
control kills nothing.
"""

import sqlite3

from harness import *
from tools.pauses import *


@ray.remote
class Book:
    def __init__(self):
        self.seen = []

    def add(self, it):
        self.seen.append(it)

    def all(self):
        return self.seen


@ray.remote
def work(place, pause, book, mode):
    def audit(number):
        if "file" in mode:
            with open(f"{place}/audit.log", "a") as log:
                log.write(f"{number}\n")
        if "actor" in mode:
            ray.get(book.add.remote(number))
        return number

    database = sqlite3.connect(f"{place}/orders.db")
    database.create_function("audit", 1, audit)
    database.execute("create table orders (number)")
    for number in range(3):
        with database:
            database.execute("insert into orders values (audit(?))", [number])
    pause()
    return [it for (it,) in database.execute("select * from orders")]


def trial(mode):
    pause, book = Pause(place := folder(mode)), Book.remote()
    result = work.remote(place, pause, book, mode)
    pause.kill_worker()
    rows = outcome(result, 40)
    done = list(map(int, (place / "audit.log").read_text().split())) if mode == "file" else get(book.all.remote())
    return differs(mode, (str(rows), done), ("[0, 1, 2]", [0, 1, 2]))


def main():
    start()
    return any([trial("file"), trial("actor")])


run(main)
