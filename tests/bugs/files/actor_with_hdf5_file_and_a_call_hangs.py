# Bug F2708: fixed.
"""An actor opens an HDF5 file, keeps it, and submits a task in the same constructor or method. It never
replies. Right: it does."""

import h5py
from harness import *
from tools.pauses import differs, outcome


@ray.remote(num_cpus=0)
def settings():
    return 1


@ray.remote(num_cpus=0)
class Recorder:
    def __init__(self, path=None):
        path and self.open(path)

    def open(self, path):
        CONTROL and ray.get(settings.remote())
        self.file = h5py.File(path, "w")
        CONTROL or ray.get(settings.remote())

    def add(self):
        self.file["x"] = np.arange(10)
        return list(self.file)


def main():
    start()
    early, late = Recorder.remote(f"{DIR}/early.h5"), Recorder.remote()
    late.open.remote(f"{DIR}/late.h5")
    refs = {"constructor": early.add.remote(), "method": late.add.remote()}
    ray.wait(list(refs.values()), num_returns=2, timeout=60)
    return sum(differs(name, outcome(ref, 0.1), ["x"]) for name, ref in refs.items())


run(main)
