# Bug F690: fixed.
"""Two actors keep files on their machine's own disk, and that machine dies. A folder that one had asked for, and had
found there, kept it from snapshots. A rebuilt database had other values of `random()`.
Each actor should go on with what it had."""

import sqlite3

from tools.own_disks import *
from tools.commands import *


@ray.remote
class Drawer:
    def __init__(self):
        import ctypes

        (OWN / "old").mkdir(exist_ok=True)
        self.draws = iter(ctypes.CDLL(None).arc4random, None)
        self.drawn = next(self.draws)

    def read(self):
        return self.drawn, (OWN / "old").is_dir()


@ray.remote
class Runs:
    def __init__(self):
        self.database = sqlite3.connect(OWN / "runs", isolation_level=None)
        self.database.execute("create table runs (name, salt default (random()))")
        self.database.executemany("insert into runs (name) values (?)", ["a", "b"])

    def read(self):
        return self.database.execute("select * from runs").fetchall()


def main():
    start_machines()
    get(on(2, ray.remote(lambda: (OWN / "old").mkdir())).remote())
    actors = [on(2, cls).remote() for cls in (Drawer, Runs)]
    first = get([actor.read.remote() for actor in actors])
    kill_machine(2)
    return differs([outcome(actor.read.remote()) for actor in actors], first)


run(main)
