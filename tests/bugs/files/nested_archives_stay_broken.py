# Bug F2704: fixed.
"""Actors keep an archive one level below their attributes, and end as their handles are dropped. Each file is
left unreadable. Right: it is whole, as in plain Python."""

import shelve
import threading
import zipfile

import h5py
from harness import *

OPENERS = {"shelve": shelve.open, "h5py": lambda it: h5py.File(it, "w"), "zip": lambda it: zipfile.ZipFile(it, "w")}
READERS = {
    "shelve": lambda path: shelve.open(path, "r")["steps"],
    "h5py": lambda path: list(h5py.File(path, "r", locking=False)),
    "zip": lambda path: zipfile.ZipFile(path).namelist(),
}


@ray.remote(num_cpus=0)
class Recorder:
    def __init__(self, kind, path):
        self.kind, self.files = kind, {"log": OPENERS[kind](path)}
        if kind != "shelve":  # Any thread, such as tqdm's.
            threading.Thread(target=time.sleep, args=(999,), daemon=True).start()

    def add(self, step):
        if self.kind == "zip":
            self.files["log"].writestr(str(step), "x")
        elif self.kind == "h5py":
            self.files["log"][str(step)] = np.arange(10)
        else:
            self.files["log"]["steps"] = [str(it) for it in range(step + 1)]

    def close(self):
        self.files["log"].close()


def read(kind):
    try:
        return READERS[kind](f"{DIR}/{kind}")
    except Exception as error:
        return repr(error)


def main():
    start()
    actors = [Recorder.remote(kind, f"{DIR}/{kind}") for kind in READERS]
    get([actor.add.remote(step) for actor in actors for step in range(3)])
    if CONTROL:
        get([actor.close.remote() for actor in actors])
    del actors
    until(lambda: all(read(kind) == ["0", "1", "2"] for kind in READERS), timeout=5)
    return differs({kind: read(kind) for kind in READERS}, {kind: ["0", "1", "2"] for kind in READERS})


run(main)
