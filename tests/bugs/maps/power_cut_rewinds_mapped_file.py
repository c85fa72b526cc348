# Bug U2: fixed.
# It needs spare cores.
# It takes a minute or so.
"""An actor keeps its replay buffer in an `np.memmap`. Power fails, and the machine comes back with its own disk. The
actor counts every acknowledged row, but most of them are zeros. Its state should be what those calls made it (P3)."""

from tools.hosts import *


@ray.remote
class Buffer:
    def __init__(self, path):
        self.rows, self.count = np.memmap(path, dtype=np.int64, mode="r+"), 0

    def add(self, value):
        self.rows[self.count] = value
        self.count += 1

    def summary(self):
        return f"{self.count} rows with sum {self.rows.sum()}"


def main():
    host = Host(1).real_disk()
    connect(host.found("--copies", 1), host)
    np.zeros(10_000, np.int64).tofile(path := f"{host.disk}/rows")
    sh(f"sync {path} {host.disk}")
    buffer = Buffer.remote(path)
    for _ in range(300):
        get(buffer.add.remote(1))
    cut_power(host)
    host.start()
    return differs(attempt(lambda: ray.get(buffer.summary.remote()), 30), "300 rows with sum 300")


run(main)
