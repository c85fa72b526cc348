# Bug F570: fixed.
"""Actors on every machine keep a file at the same local path, each kind by another means. One machine dies, and its
actors come to lie beside their twins, whose files they wrote over or read. Right: each has its own."""

import sqlite3

from tools.own_disks import *


@ray.remote(num_cpus=0)
class Keeper:
    def __init__(self, kind, value):
        assert int((OWN / "name").read_text()) == value, "it would begin beside its twin"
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


def has_begun(keeper):
    try:
        return get(keeper.__ray_ready__.remote())
    except ray.exceptions.RayError as error:
        assert "it would begin beside its twin" in str(error)
        return False


def main():
    start_machines()
    keepers, missing = {}, [(kind, n) for kind in ("h5", "sqlite", "command", "text") for n in NUMBERS]
    while missing:  # A machine that is slow may be passed over.
        keepers |= {(kind, n): on(n, Keeper).remote(kind, n) for kind, n in missing}
        missing = [key for key in missing if not has_begun(keepers[key])]
    kill_machine(4)
    wrong = {key: got for key, keeper in keepers.items() if (got := outcome(keeper.read.remote())) != key[1]}
    get([keeper.save.remote(number + 10) for (_, number), keeper in keepers.items()])
    wrong |= {key: got for key, keeper in keepers.items() if (got := outcome(keeper.read.remote())) != key[1] + 10}
    return differs(wrong, {})


run(main)
