# Bug F7703: fixed.
"""LOST state and WRONG rows, in silence. One ordinary fault: a node dies. Default settings. An actor gives SQLite a
Python function (`create_function`) that changes the actor's state: here it hands out serial numbers, from a trigger
or a statement. A replay takes the statements' outcomes from the log and never calls the function, so the actor's
state lacks those changes, and the numbers are given out twice. Right: 1 to 8. The control kills nothing.
"""

import sqlite3

from harness import *


@ray.remote
class Orders:
    def __init__(self, path):
        self.last, self.database = 0, sqlite3.connect(path)
        self.database.execute("create table orders (serial)")
        self.database.create_function("next_serial", 0, self.next_serial)

    def next_serial(self):
        self.last += 1
        return self.last

    def add(self):
        with self.database:
            self.database.execute("insert into orders values (next_serial())")


def main():
    start(4)
    orders = Orders.remote(path := f"{DIR}/orders.db")
    get([orders.add.remote() for _ in range(4)])
    kill(node_of("actors", "Orders"))
    get([orders.add.remote() for _ in range(4)])
    return differs([it for (it,) in sqlite3.connect(path).execute("select * from orders")], list(range(1, 9)))


run(main)
