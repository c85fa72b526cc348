# Bug F2704: fixed.
"""An actor keeps an HDF5 file in a global, and ends itself. The file is left unreadable. Right: it is whole."""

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

    def end(self, by_sys):
        sys.exit(0) if by_sys else ray.actor.exit_actor()


def read(path):
    try:
        return list(h5py.File(path, "r", locking=False))
    except (OSError, RuntimeError):
        return "unreadable"


def record(by_sys):
    recorder = Recorder.remote()
    get(recorder.add.remote(path := f"{DIR}/episodes{by_sys}"))
    try:
        get(recorder.end.remote(by_sys))
    except ray.exceptions.RayActorError:
        return read(path)


def main():
    start()
    return differs([record(False), record(True)], [["first"]] * 2)


run(main)
