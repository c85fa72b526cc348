# Bug F2453: fixed.
"""A task takes the next number in a transaction, writes that to a file, and is killed. The script takes the same number
meanwhile. The task ran its transaction afresh, and returned another number than its file had. Right: it raises."""

import sqlite3
from pathlib import Path

from harness import *

DB = f"{DIR}/counts.db"
WAYS = {
    "whole": lambda stem, number: Path(f"{stem}.out").write_text(str(number)),
    "line": lambda stem, number: open(f"{stem}.out", "a", buffering=1).write(f"{number}\n"),
    "name": lambda stem, number: Path(f"{stem}.{number}").touch(),
}


@ray.remote
def take(stem, write):
    db = sqlite3.connect(DB, isolation_level=None, timeout=60)
    db.execute("begin immediate")
    ((count,),) = db.execute("select count from counter")
    write(stem, count + 1)
    Path(f"{stem}.pid").write_text(str(os.getpid()))
    until(lambda: os.path.exists(f"{stem}.go"))
    db.execute("update counter set count = ?", [count + 1])
    db.execute("commit")
    return count + 1


def main():
    start(1, 2, "--copies", 1)
    db, got = sqlite3.connect(DB, isolation_level=None, timeout=60), []
    db.executescript("create table counter (count); insert into counter values (0)")
    for way, write in WAYS.items():
        ref, pid = take.remote(stem := f"{DIR}/{way}", write), Path(f"{stem}.pid")
        worker = psutil.Process(int(until(lambda: pid.exists() and pid.read_text())))
        node = psutil.Process(json.loads(cli("status", "--json"))["nodes"][0]["pid"])
        node.suspend()
        worker.kill()
        db.execute("update counter set count = count + 1")
        node.resume()
        Path(f"{stem}.go").touch()
        try:
            got.append(get(ref))
        except ray.exceptions.RayError as error:  # One that goes on from a snapshot has its commit refused.
            got.append("raised" if DB in str(error) else error)
    return differs((got, *db.execute("select count from counter")), (["raised"] * 3, (3,)))


run(main)
