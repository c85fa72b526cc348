# Bug F2453: fixed.
"""A task, and then an actor, is killed between reading a counter and writing it, in one transaction. The script adds 10
meanwhile. The task's commit undid that, and the actor died. Right: each adds its 1 to what the script has left."""

import sqlite3
from pathlib import Path

from harness import *

DB = f"{DIR}/counts.db"


def add(stem):
    db = sqlite3.connect(DB, isolation_level=None, timeout=60)
    db.execute("begin immediate")
    ((count,),) = db.execute("select count from counter")
    Path(f"{stem}.pid").write_text(str(os.getpid()))
    until(lambda: os.path.exists(f"{stem}.go"))
    db.execute("update counter set count = ?", [count + 1])
    db.execute("commit")
    return count + 1


@ray.remote
class Adder:
    def add(self, stem):
        return add(stem)


def main():
    start(1, 2, "--copies", 1)
    db, got = sqlite3.connect(DB, isolation_level=None, timeout=60), []
    db.executescript("create table counter (count); insert into counter values (0)")
    for stem, call in (f"{DIR}/task", ray.remote(add)), (f"{DIR}/actor", Adder.remote().add):
        ref, pid = call.remote(stem), Path(f"{stem}.pid")
        worker = psutil.Process(int(until(lambda: pid.exists() and pid.read_text())))
        node = psutil.Process(json.loads(cli("status", "--json"))["nodes"][0]["pid"])
        node.suspend()
        worker.kill()
        db.execute("update counter set count = count + 10")
        node.resume()
        Path(f"{stem}.go").touch()
        got += [get(ref), *db.execute("select count from counter").fetchone()]
    return differs(got, [11, 11, 22, 22])


run(main)
