# Bug F1511: fixed.
"""An actor commits each call to SQLite. Power fails, and the machine comes back with its own disk. The last
acknowledged row was gone, and with `--wal` all were."""

import sqlite3

from tools.hosts import *


@ray.remote
class Ledger:
    def __init__(self, path, settings):
        self.db, self.count = sqlite3.connect(path), 0
        self.db.executescript(f"{settings} create table if not exists ledger (entry)")

    def add(self):
        with self.db:
            self.db.execute("insert into ledger values (?)", [self.count])
        self.count += 1

    def counts(self):
        return self.count, self.db.execute("select count(*) from ledger").fetchone()[0]


def main():
    host = Host(1).real_disk()
    connect(host.found("--copies", 1), host)
    ledger = Ledger.remote(
        f"{host.disk}/ledger.db", "pragma journal_mode=wal; pragma synchronous=normal;" * ("--wal" in sys.argv)
    )
    for _ in range(20):
        get(ledger.add.remote())
    cut_power(host)
    host.start()
    return differs(attempt(lambda: ray.get(ledger.counts.remote()), 30), (20, 20))


run(main)
