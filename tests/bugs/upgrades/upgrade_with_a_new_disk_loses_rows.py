# Bug F2450: fixed.
"""An upgrade comes with a new disk, as when a pod is replaced. An actor's database went on in memory, and no file had
its rows. Right: the file is made again. One that the actor had found full is not passed off as whole."""

import sqlite3

from tools.operating import *

DISK = WORK / "disk"
BEFORE = f"""
import socket, sqlite3

@ray.remote
class Table:
    def __init__(self, path):
        self.server = socket.create_server(("127.0.0.1", 0))  # So the first release takes no checkpoint.
        self.db = sqlite3.connect(path, isolation_level=None)
        self.db.execute("create table if not exists rows (number)")
    def add(self, number):
        return self.db.execute("insert into rows values (?)", [number]).lastrowid

for name in "own", "found":
    ray.get(Table.options(name=name, lifetime="detached").remote(f"{DISK}/{{name}}").add.remote(1))
"""
AFTER = "print(ray.get(ray.get_actor({!r}).add.remote(2)))"


def new_disk():
    DISK.mkdir(exist_ok=True)
    subprocess.run(["mount", "--bind", new_scratch(), DISK], check=True)


class Pod(Upgradable):
    def down(self):
        super().down()
        new_disk()


def main():
    new_disk()
    sqlite3.connect(DISK / "found").executescript("create table rows (number); insert into rows values (0)")
    cluster = Pod().up()
    print(cluster.script(BEFORE))
    cluster.upgrade()
    own, found = (cluster.script(AFTER.format(name)) for name in ("own", "found"))
    print(own, found, sep="\n")
    rows = (DISK / "own").exists() and sqlite3.connect(DISK / "own").execute("select * from rows").fetchall()
    return differs([rows, "was on a disk that is lost" in found], [[(1,), (2,)], True])


run(main)
