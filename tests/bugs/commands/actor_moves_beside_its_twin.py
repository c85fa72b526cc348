# Bug F570: fixed.
"""Actors on every machine keep a file at the same local path, each kind by another means. One machine dies, and its
actors come to lie beside their twins, whose files they wrote over or read. Right: each has its own."""

import sqlite3

from _own_disks import *


@ray.remote(num_cpus=0)
class Keeper:
    def __init__(self, kind, value):
        self.kind, self.path = kind, str(OWN / kind)
        self.save(value)

    def save(self, value):
        import h5py

        if self.kind == "h5":
            with h5py.File(self.path, "w") as file:
                file["value"] = value
        elif self.kind == "sqlite":
            with sqlite3.connect(self.path) as database:
                database.execute(f"pragma user_version = {value}")
        else:
            Path(self.path).write_text(str(value))

    def read(self):
        import h5py

        if self.kind == "h5":
            with h5py.File(self.path) as file:
                return int(file["value"][()])
        if self.kind == "sqlite":
            return sqlite3.connect(self.path).execute("pragma user_version").fetchone()[0]
        return int(subprocess.getoutput(f"cat {self.path}") if self.kind == "command" else Path(self.path).read_text())


def main():
    start_machines()
    keepers = {
        (kind, n): on(n, Keeper).remote(kind, n) for kind in ("h5", "sqlite", "command", "text") for n in NUMBERS
    }
    get([keeper.__ray_ready__.remote() for keeper in keepers.values()])
    kill_machine(4)
    wrong = {key: got for key, keeper in keepers.items() if (got := outcome(keeper.read.remote())) != key[1]}
    get([keeper.save.remote(number + 10) for (_, number), keeper in keepers.items()])
    wrong |= {key: got for key, keeper in keepers.items() if (got := outcome(keeper.read.remote())) != key[1] + 10}
    return differs(wrong, {})


run(main)
