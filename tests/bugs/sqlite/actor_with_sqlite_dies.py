# Bug R8: fixed.
"""An actor with 8 MB of state inserts rows into a SQLite file, and replies with their IDs. Its node is killed while
it is idle. The replay inserts rows again and the actor dies. It should come back, and take the next row."""

from tools.tallies import *

import sqlite3


@ray.remote
class Study:
    def __init__(self, path):
        self.surrogate, self.ids = np.ones(1 << 20), []
        self.database = sqlite3.connect(path)
        self.database.execute("create table if not exists trials (score)")

    def add(self, score):
        with self.database:
            self.ids.append(self.database.execute("insert into trials values (?)", (score,)).lastrowid)
        return self.ids[-1]

    def count(self):
        return len(self.ids)


def main():
    start()
    study = Study.remote(os.path.join(DIR, "study.db"))
    node = node_of("actors", "Study")
    for score in range(20):
        get(study.add.remote(score))
    kill(node)
    study.add.remote(20)
    return differs(answer(study.count.remote()), 21)


run(main)
