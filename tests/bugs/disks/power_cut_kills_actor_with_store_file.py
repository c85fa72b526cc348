# Bug F1511: fixed.
"""An actor keeps records in a file that it has open for reading and writing. Power fails, and the machine comes back
with its own disk. The file was gone. Right: every record that it acknowledged."""

from tools.hosts import *


@ray.remote
class Records:
    def __init__(self, path):
        self.file, self.count = open(path, "w+b"), 0

    def add(self, number):
        self.file.seek(8 * self.count)
        self.file.write(number.to_bytes(8, "little"))
        self.file.flush()
        self.count += 1

    def total(self):
        self.file.seek(0)
        return int(np.frombuffer(self.file.read(), np.int64).sum())


def main():
    host = Host(1).real_disk()
    connect(host.found("--copies", 1), host)
    records = Records.remote(f"{host.disk}/records")
    for number in range(200):
        get(records.add.remote(number))
    cut_power(host)
    host.start()
    return differs(attempt(lambda: ray.get(records.total.remote()), 30), sum(range(200)))


run(main)
