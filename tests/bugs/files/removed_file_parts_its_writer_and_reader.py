# Bug F7400: fixed.
"""An actor opens a spool for writing and again for reading, and removes its name so that it leaves nothing behind.
After a death its reader never saw what was written. Right: each record is read, before or after a snapshot."""

from harness import *
from tools.snapshots import await_snapshot


@ray.remote(num_cpus=0)
class Spool:
    def __init__(self, path, mode, is_removed):
        self.path, self.writer, self.reader = path, open(path, mode, 0), open(path, "rb", 0)
        if is_removed:
            self.remove()

    def remove(self):
        os.remove(self.path)

    def add(self, number):
        self.writer.write(b"%d" % number)
        return os.getpid()

    def take(self):
        return self.reader.read()

    def rest(self):
        time.sleep(0.3)


def read_back(mode, steps):
    spool = Spool.remote(f"{DIR}/{mode} {steps}", mode, "remove" not in steps)
    for number, step in enumerate(steps):
        pid = get(spool.add.remote(number))
        await_snapshot(spool) if step == "snapshot" else get(getattr(spool, step).remote())
    get(spool.add.remote(2))
    CONTROL or os.kill(pid, signal.SIGKILL)
    get(spool.add.remote(3))
    return get(spool.take.remote())


def main():
    start()
    orders = ("rest", "rest"), ("rest", "remove"), ("snapshot", "remove"), ("remove", "snapshot"), ("rest", "snapshot")
    return differs([read_back(mode, steps) for mode in ("wb", "ab") for steps in orders], [b"0123"] * 10)


run(main)
