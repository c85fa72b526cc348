# Bug F801: fixed.
"""A library, as RocksDB does, keeps its folder open on its machine's own disk, with a lock and a log there. Other
machines lacked the folder, so its actor had no snapshot. A task's output snapshot was refused for its own writes to the
log. Each should go on with what it had drawn."""

import ctypes
import threading

from tools.own_disks import *
from tools.commands import *


class Database:
    def __init__(self, name):
        self.libc, self.path = ctypes.CDLL(None), OWN / name
        self.libc.mkdir(bytes(self.path), 0o700)
        self.folder = self.libc.open(bytes(self.path), os.O_DIRECTORY)
        self.libc.lockf(self.libc.open(bytes(self.path / "LOCK"), os.O_RDWR | os.O_CREAT, 0o600), os.F_LOCK, 0)
        self.log = self.libc.open(bytes(self.path / "log"), os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600)
        self.drawn = self.libc.arc4random()

    def read(self):
        return self.drawn, self.libc.fsync(self.folder)


@ray.remote
def fill():
    threading.Thread(target=lambda: [time.sleep(0.01) for _ in iter(int, 1)], daemon=True).start()
    database = Database("task's")
    yield os.getpid(), database.log, database.read()
    with ray.unrecorded(saves=True):
        until(Path(DIR, "seen").exists)
    database.libc.write(database.log, b"row", 3)
    with ray.unrecorded(saves=True):
        until(Path(DIR, "killed").exists)
    yield database.read()


def main():
    start_machines()
    items = fill.remote()
    pid, log, first = get(next(items))
    Path(DIR, "seen").touch()
    assert until(lambda: os.path.getsize(f"/proc/{pid}/fd/{log}"))
    os.kill(pid, signal.SIGKILL)
    Path(DIR, "killed").touch()
    is_wrong = differs(outcome(next(items)), first)
    actor = on(2, ray.remote(checkpoint="snapshot")(Database)).remote("actor's")
    first = get(actor.read.remote())
    kill_machine(2)
    return is_wrong or differs(outcome(actor.read.remote()), first)


run(main)
