# Bug F2704: fixed.
"""An actor keeps an HDF5 file in a global, and ends in good order. The file is left unreadable. Right: it is whole."""

import h5py
from harness import *

archives = {}


@ray.remote
class Recorder:
    def add(self, path):
        archives["episodes"] = h5py.File(path, "w")
        archives["episodes"]["first"] = np.arange(10)
        if CONTROL:
            archives.pop("episodes").close()
        return os.getpid()


def read(path):
    try:
        return list(h5py.File(path, "r", locking=False))
    except (OSError, RuntimeError):
        return "unreadable"


def main():
    start()
    recorder = Recorder.remote()
    pid = get(recorder.add.remote(path := f"{DIR}/episodes"))
    del recorder
    assert until(lambda: not psutil.pid_exists(pid), 60)
    return differs(read(path), ["first"])


run(main)
