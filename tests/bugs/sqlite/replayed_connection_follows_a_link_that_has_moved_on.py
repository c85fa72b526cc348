# Bug F7716: fixed.
"""LOST commits, which go to another's database, in silence. One ordinary fault: a node dies. Default settings. An
actor connects to `latest/results.db`. A newer run then points `latest` at its own folder. After a death the actor's
later rows are committed to the newer run's database, and its queries answer from that. Right: it keeps its own, as
it does with no death. The control kills nothing.
"""

import sqlite3

from harness import *


@ray.remote
class Results:
    def __init__(self, path):
        self.database = sqlite3.connect(path)

    def add(self, trial):
        with self.database:
            self.database.execute("insert into trials values (?)", (trial,))


def begin_run(name):
    os.mkdir(f"{DIR}/{name}")
    sqlite3.connect(f"{DIR}/{name}/results.db").execute("create table trials (number)")
    os.symlink(name, f"{DIR}/draft")
    os.replace(f"{DIR}/draft", f"{DIR}/latest")


def rows(name):
    return [it for (it,) in sqlite3.connect(f"{DIR}/{name}/results.db").execute("select * from trials")]


def main():
    start(4)
    begin_run("first")
    results = Results.remote(f"{DIR}/latest/results.db")
    get([results.add.remote(trial) for trial in range(3)])
    begin_run("second")
    kill(node_of("actors", "Results"))
    get([results.add.remote(trial) for trial in range(3, 6)])
    return differs((rows("first"), rows("second")), (list(range(6)), []))


run(main)
