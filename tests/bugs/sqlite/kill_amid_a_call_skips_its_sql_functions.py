# Bug F7703: fixed.
"""An actor hands out serial numbers by a function that it has given SQLite, and is killed between the commits of a
call. Its recovery skipped the function with the statements, and gave numbers twice. The control kills nothing."""

import sqlite3

from harness import *


@ray.remote
class Orders:
    def __init__(self, path):
        self.last, self.database = 0, sqlite3.connect(path)
        self.database.execute("create table orders (serial)")
        self.database.create_function("next_serial", 0, self.next_serial)

    def next_serial(self):
        self.last += 1
        return self.last

    def add(self):
        for _ in range(3):
            with self.database:
                self.database.execute("insert into orders values (next_serial())")
            time.sleep(0.05)


def worker_with(path):
    return next(it for it in psutil.process_iter() if any(file.path == path for file in it.open_files()))


def main():
    start()
    orders = Orders.remote(path := f"{DIR}/orders.db")
    for kill_number in range(12):
        get(orders.add.remote())
        worker, ref = worker_with(path), orders.add.remote()
        time.sleep(0.02 * kill_number)
        if not CONTROL:
            worker.kill()
        get(ref)
    return differs([it for (it,) in sqlite3.connect(path).execute("select * from orders")], list(range(1, 73)))


run(main)
