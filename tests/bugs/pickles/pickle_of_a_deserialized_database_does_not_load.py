# Bug K7710: fixed.
"""LOST actor. One ordinary fault: a node dies. A pickled actor loads a database into memory by `connect(":memory:")`
and `deserialize`. Its pickles are taken with no warning, and hold none of the rows. After a death it is dead for
good: "the database x is not on this machine". `vfs=memdb` is alike. Right: it goes on with its rows. The control
kills nothing.
"""

import sqlite3

from harness import *


@ray.remote(checkpoint="pickle_every_call")
class Table:
    def __init__(self, image):
        self.database = sqlite3.connect(":memory:", isolation_level=None)
        self.database.deserialize(image)

    def add(self):
        self.database.execute("insert into t values (1)")
        return self.database.execute("select count(*) from t").fetchall()[0][0]


def main():
    start(4)
    (empty := sqlite3.connect(":memory:")).execute("create table t (v)")
    table = Table.remote(empty.serialize())
    get([table.add.remote() for _ in range(3)])
    kill(node_of("actors", "Table"))
    try:
        return differs(get(table.add.remote()), 4)
    except ray.exceptions.ActorDiedError as error:
        return differs(str(error), 4)


run(main)
