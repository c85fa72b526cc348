# Bug F1513: fixed.
"""A task's worker dies just after the outcome of a commit has been saved. The commit's proof stayed in the folder for
good. Right: only the database is there."""

import posix
import sqlite3

from harness import *


def die_ahead_of_tidying(_frame, event, function):
    if event == "c_call" and function.__name__ == "removexattr":
        posix.kill(posix.getpid(), signal.SIGSTOP)


@ray.remote
def add(path):
    with sqlite3.connect(path) as database:
        database.execute("insert into rows values (1)")
        with ray._core.recording._Unrecorded():
            posix.access(f"{os.path.dirname(path)}.struck", os.F_OK) or sys.setprofile(die_ahead_of_tidying)


def main():
    start()
    os.mkdir(folder := f"{DIR}/tables")
    (database := sqlite3.connect(path := f"{folder}/rows.db")).execute("create table rows (a)")
    done = add.remote(path)
    (worker,) = until(lambda: [it for it in psutil.process_iter(["status"]) if it.info["status"] == "stopped"])
    open(f"{folder}.struck", "w").close()
    worker.kill()
    get(done)
    return differs((os.listdir(folder), database.execute("select * from rows").fetchall()), (["rows.db"], [(1,)]))


run(main)
