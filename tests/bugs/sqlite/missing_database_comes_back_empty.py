# Bug F1531: fixed.
"""An actor opens a SQLite file that was on its machine's disk before it began. It is recovered on a machine that lacks
the file, and answered from an empty database. Right: an error that names the file."""

import sqlite3

from tools.moves import *


@ray.remote
class Payments:
    def __init__(self):
        self.db = sqlite3.connect(f"{OWN}/paid.db")
        self.db.execute("create table if not exists paid(invoice)")

    def is_paid(self, invoice):
        return bool(self.db.execute("select * from paid where invoice = ?", [invoice]).fetchall())


def main():
    machines()
    sqlite3.connect(f"{DIR}/disk2/paid.db").executescript("create table paid(invoice); insert into paid values (7)")
    payments = Payments.options(**on(2)).remote()
    assert get(payments.is_paid.remote(7))
    kill_machine(2)
    print("invoice 7 is paid:", answer := outcome(payments.is_paid.remote(7)))
    return answer is not True and "paid.db" not in str(answer)


run(main)
