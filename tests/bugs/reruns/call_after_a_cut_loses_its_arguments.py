# Bug R601: fixed.
# It needs spare cores.
"""A plain actor uses DuckDB, whose threads make it take cuts. A later call has a savepoint and no cut yet when its
worker is killed. The actor goes on from the cut, and runs that call with its default arguments."""

import contextlib

from _tools import *


@ray.remote(checkpoint="snapshot")
class Table:
    def __init__(self):
        import duckdb

        self.database = duckdb.connect(config={"threads": 2})

    def total(self):
        return self.database.execute("select sum(range) from range(3000000)").fetchone()[0]

    def ponder(self, number=-1):
        for _ in range(400):
            sum(range(1_000_000))
        return number


def main():
    start()
    table = Table.remote()
    for _ in range(10):
        get(table.total.remote())
    ref = table.ponder.remote(7)
    time.sleep(1.5)  # An earlier call's savepoint would not do.
    assert until(lambda: json.loads(cli("list", "actors", "--json"))[0]["has_savepoint"])
    for process in psutil.process_iter(["cmdline"]):  # only this namespace's
        if not CONTROL and "_worker Table" in " ".join(process.info["cmdline"] or ()):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
    return differs(get(ref, 90), 7)


run(main)
