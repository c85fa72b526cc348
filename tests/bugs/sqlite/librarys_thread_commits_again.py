# Bug F976: fixed.
"""An actor's call has a library's thread commit a row to SQLite, as aiosqlite does, and its worker dies. The replay
added the row again. Right: each is there once."""

import sqlite3

from harness import *
from tools.pauses import *

LIBRARY = """
import queue, sqlite3, threading

class Table:
    def __init__(self, path):
        self.rows = queue.Queue()
        threading.Thread(target=self.serve, args=[path], daemon=True).start()

    def serve(self, path):
        for row in iter(self.rows.get, None):
            with sqlite3.connect(path, timeout=60) as database:
                database.execute("insert into rows values (?)", [row])
            database.close()
            self.rows.task_done()

    def add(self, row):
        self.rows.put(row)
        self.rows.join()
"""


@ray.remote
class Log:
    def __init__(self, packages, path):
        sys.path.append(str(packages))
        self.table = __import__("threaded_rows").Table(path)

    def add(self, row, go):
        self.table.add(row)
        while not go.exists():
            time.sleep(0.1)


def main():
    start()
    (packages := folder("site-packages")).joinpath("threaded_rows.py").write_text(LIBRARY)
    (database := sqlite3.connect(path := folder("data") / "rows", timeout=60)).execute("create table rows (row)")
    log = Log.remote(packages, path)
    get(log.add.remote("a", path))
    node = node_of("actors", "Log")
    added = log.add.remote("b", go := path.with_name("go"))
    assert until(lambda: len(database.execute("select * from rows").fetchall()) == 2, 60)
    kill(node)
    go.touch()
    get(added, 90)
    return differs("rows", database.execute("select * from rows").fetchall(), [("a",), ("b",)])


run(main)
