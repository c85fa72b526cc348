# Bug R601: fixed.
# It needs spare cores.
"""A plain actor uses DuckDB, whose threads make it take output snapshots. A later call has a savepoint and no snapshot
yet when its worker is killed. The actor goes on from the snapshot, and runs that call with its default arguments."""

import contextlib

from tools.tallies import *


@ray.remote(checkpoint="snapshot")
class Table:
    def __init__(self):
        import duckdb

        self.database = duckdb.connect(config={"threads": 2})

    def total(self):
        return self.database.execute("select sum(range) from range(3000000)").fetchone()[0]

    def ponder(self, number=-1, killed="/"):
        os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "3"  # Or it is paced by what the last one happened to cost.
        while True:
            sum(range(1_000_000))
            with ray.unrecorded(saves=False):
                if os.path.exists(killed):
                    return number


def has_savepoint_in_its_last_call():
    (row,) = json.loads(cli("list", "actors", "--json"))
    return row["has_savepoint"] and row["replay_steps"] == 1 and row["state"] == "running"


def main():
    start()
    table = Table.remote()
    for _ in range(10):
        get(table.total.remote())
    ref = table.ponder.remote(7, killed := f"{DIR}/killed")
    assert until(has_savepoint_in_its_last_call)
    for process in psutil.process_iter(["cmdline"]):  # only this namespace's
        if not CONTROL and "_worker Table" in " ".join(process.info["cmdline"] or ()):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
    os.mkdir(killed)
    return differs(get(ref, 90), 7)


run(main)
