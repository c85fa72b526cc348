# Bug F480: fixed.
"""Tasks have a SQLite connection with a temporary table. Two threads each add rows with keys from native code, and tell
an actor. After a death the actor had keys that no task reported. Right: the result, the actor and the table agree."""

import sqlite3
import threading
from concurrent.futures import ThreadPoolExecutor

from tools.submitting import *


@ray.remote(num_cpus=0)
class Ledger:
    def __init__(self):
        self.keys = []

    def add(self, key):
        self.keys.append(key)

    def all(self):
        return sorted(self.keys)


@ray.remote(num_cpus=0.25)
def register(ledger, path):
    base, lock = sqlite3.connect(path, check_same_thread=False), threading.Lock()
    base.executescript("create temp table staged (key); create table if not exists book (key)")

    def one():
        with lock, base:
            base.execute("insert into book values (?)", [key := native_key()])
        ray.get(ledger.add.remote(key))
        time.sleep(0.05)
        return key

    with ThreadPoolExecutor(2) as pool:
        return sum(pool.map(lambda _: [one(), one()], range(8)), [])


def main():
    start()
    for attempt in range(2):
        ledger, paths = Ledger.remote(), [f"{DIR}/book{attempt}{number}.db" for number in range(2)]
        refs = [register.remote(ledger, path) for path in paths]
        until(lambda: len(get(ledger.all.remote())) >= 6 + 2 * attempt)
        kill_workers()
        try:
            keys = sorted(sum(get(refs), []))
        except ray.exceptions.RayError as error:
            print(str(error)[-200:])
            return True
        rows = sorted(key for path in paths for (key,) in sqlite3.connect(path).execute("select key from book"))
        if not keys == (applied := get(ledger.all.remote())) == rows:
            print(f"the tasks report {len(keys)} keys, the actor has {len(applied)}, and the tables {len(rows)}")
            return True


run(main)
