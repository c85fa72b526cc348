# Bug F4302: fixed.
"""A call adds one to a counter and writes to a blob in one transaction. Its worker is killed just after SQLite has
committed. Right: the counter has 1."""

import contextlib
import sqlite3

from harness import *


def add(path, pid):
    def pause(_frame, event, function):
        if event == "c_return" and function.__name__ == "commit":
            time.sleep(2)

    pid.write_text(str(os.getpid()))
    with contextlib.closing(sqlite3.connect(path)) as db:
        db.execute("update counter set n = n + 1")
        with db.blobopen("files", "data", 1) as blob:
            blob.write(b"x")
        sys.setprofile(pause)
        db.commit()
        sys.setprofile(None)


@ray.remote
class Adder:
    def add(self, *args):
        add(*args)


def count(submit, mode):
    path, pid = Path(new_scratch(), "db"), Path(new_scratch(), "pid")
    db = sqlite3.connect(path, timeout=30)
    db.executescript(
        f"""pragma journal_mode = {mode}; create table counter (n); insert into counter values (0);
        create table files (data); insert into files values (zeroblob(10))"""
    )
    ref = submit(path, pid)
    until(lambda: db.execute("select n from counter").fetchall() == [(1,)])
    if not CONTROL:
        os.kill(int(pid.read_text()), signal.SIGKILL)
    get(ref)
    return db.execute("select n from counter").fetchall()[0][0]


def main():
    start()
    ways = ray.remote(add).remote, (_adder := Adder.remote()).add.remote
    return differs([count(submit, mode) for submit in ways for mode in ("wal", "delete")], [1, 1, 1, 1])


run(main)
