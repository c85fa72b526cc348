# Bug K7706: fixed.
"""LOST commits, in silence. One ordinary fault: a node dies. A pickled actor connects to SQLite by a relative URI
("file:results.db"), and later changes its working folder. After a restore its connection is to a new database in the
later folder. The earlier rows are gone from its answers, and new ones never reach the real database. Right: the same
database. The control kills nothing.
"""

import sqlite3

from harness import *


@ray.remote(checkpoint="pickle_every_call")
class Results:
    def __init__(self, folder):
        os.chdir(folder)
        self.folder, self.database = folder, sqlite3.connect("file:results.db?mode=rwc", uri=True)

    def add(self, trial):
        os.mkdir(f"{self.folder}/trial{trial}")
        os.chdir(f"{self.folder}/trial{trial}")
        with self.database:
            self.database.execute("create table if not exists trials (number)")
            self.database.execute("insert into trials values (?)", (trial,))
        return [number for (number,) in self.database.execute("select * from trials")]


def main():
    start(4)
    results = Results.remote(DIR)
    get([results.add.remote(trial) for trial in range(3)])
    kill(node_of("actors", "Results"))
    answer = get(results.add.remote(3))
    stored = [number for (number,) in sqlite3.connect(f"{DIR}/results.db").execute("select * from trials")]
    return differs((answer, stored), ([0, 1, 2, 3],) * 2)


run(main)
