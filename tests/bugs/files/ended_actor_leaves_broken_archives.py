# Bug F2704: fixed.
"""Actors keep a file open, write to it, and end in good order, as their handles are dropped. Each file is
left unreadable. Right: it is whole, as in plain Python."""

import gzip
import shelve
import threading

import h5py
from harness import *


@ray.remote(num_cpus=0)
class Recorder:
    def __init__(self, kind, path):
        self.kind = kind
        if kind == "h5py":
            self.file = h5py.File(path, "w")
        elif kind == "shelve":
            self.file = shelve.open(path)
        else:  # Streams in a dict, beside any thread (tqdm's, a logger's).
            self.streams = {"rewards": gzip.open(path, "wt")}
            threading.Thread(target=time.sleep, args=(999,), daemon=True).start()

    def add(self, step):
        if self.kind == "h5py":
            self.file[str(step)] = np.arange(10)
        elif self.kind == "shelve":
            self.file["steps"] = [str(it) for it in range(step + 1)]
        else:
            self.streams["rewards"].write(f"{step}\n")

    def close(self):
        (self.streams["rewards"] if self.kind == "gzip" else self.file).close()


READERS = {
    "h5py": lambda path: list(h5py.File(path, "r", locking=False)),
    "shelve": lambda path: shelve.open(path, "r")["steps"],
    "gzip": lambda path: gzip.open(path, "rt").read().split(),
}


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
    until(lambda: all(read(kind) == ["0", "1", "2"] for kind in READERS))
    return differs({kind: read(kind) for kind in READERS}, {kind: ["0", "1", "2"] for kind in READERS})


run(main)
