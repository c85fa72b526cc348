# Bug F7728: fixed.
"""TWICE, in silence, from one killed worker. An SQL function looks a value up on its own connection, and notes it in
the actor. The worker dies amid the transaction. The recovered actor has noted a value twice, and out of order.
Right: one note for each row. The control kills nothing.
"""

import sqlite3

from harness import *


@ray.remote
class Store:
    def __init__(self, folder):
        self.folder, self.seen = folder, []
        self.db = sqlite3.connect(f"{folder}/db")
        self.db.executescript("create table results(value); create table squares(number, square)")
        self.db.executemany("insert into squares values(?, ?)", [(it, it * it) for it in range(9)])
        self.db.commit()
        self.db.create_function("square", 1, self.square)

    def square(self, number):
        self.seen.append(self.db.execute("select square from squares where number = ?", (number,)).fetchone()[0])
        return self.seen[-1]

    def add(self, dies):
        self.db.executemany("insert into results values(square(?))", [(1,), (2,), (3,)])
        with ray.unrecorded(saves=False):
            if dies and not (sign := Path(self.folder, "died")).exists():
                sign.touch()
                os.kill(os.getpid(), signal.SIGKILL)
        self.db.execute("insert into results values(square(4))")
        self.db.commit()
        return self.seen, [it for (it,) in self.db.execute("select * from results")]


def main():
    start(1)
    return differs(get(Store.remote(DIR).add.remote(not CONTROL)), ([1, 4, 9, 16],) * 2)


run(main)
