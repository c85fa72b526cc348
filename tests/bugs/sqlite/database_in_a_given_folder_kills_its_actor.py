# Bug F2112: fixed.
"""A launcher has made an empty local folder for each actor. An actor with a database there died when it moved."""

import sqlite3

from tools.moves import *


@ray.remote
class InText:
    def add(self):
        path = Path(OWN, "text/count")
        path.write_text(str(count := int(path.read_text()) + 1 if path.exists() else 1))
        return count


@ray.remote
class InDatabase:
    def __init__(self):
        self.database = sqlite3.connect(f"{OWN}/tables/rows.db")
        self.database.execute("create table rows(a)")

    def add(self):
        with self.database:
            self.database.execute("insert into rows values(1)")
        return self.database.execute("select count(*) from rows").fetchone()[0]


def main():
    machines()
    os.mkdir(f"{DIR}/disk2/text"), os.mkdir(f"{DIR}/disk2/tables")
    both = [it.options(**on(2)).remote() for it in (InText, InDatabase)]
    get([it.add.remote() for it in both * 2])
    kill_machine(2)
    return differs([outcome(it.add.remote()) for it in both], [3, 3])


run(main)
