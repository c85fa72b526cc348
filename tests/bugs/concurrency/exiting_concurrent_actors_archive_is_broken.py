# Bug F2704: fixed.
"""A threaded or an async actor keeps an HDF5 and a ZIP file in a global, and ends itself while a thread of its own goes
on writing. The files are left unreadable. Right: they are whole."""

import itertools
import threading
import zipfile

import h5py
from harness import *

archives = {}


def keep_writing():
    for number in itertools.count():
        archives["arrays"]["first"][0] = number
        time.sleep(0.05)


def add(path):
    archives.update(arrays=h5py.File(f"{path}.h5", "w"), zip=zipfile.ZipFile(f"{path}.zip", "w"))
    archives["arrays"]["first"] = np.arange(10)
    archives["zip"].writestr("first", "x")
    if CONTROL:
        [it.close() for it in archives.values()]
    else:
        threading.Thread(target=keep_writing, daemon=True).start()


@ray.remote(max_concurrency=2)
class Threaded:
    def add(self, path):
        add(path)

    def end(self, by_sys):
        sys.exit(0) if by_sys else ray.actor.exit_actor()


@ray.remote
class Async:
    async def add(self, path):
        add(path)

    async def end(self, by_sys):
        sys.exit(0) if by_sys else ray.actor.exit_actor()


def read(path):
    try:
        return list(h5py.File(f"{path}.h5", "r", locking=False)) + zipfile.ZipFile(f"{path}.zip").namelist()
    except (OSError, RuntimeError, zipfile.BadZipFile):
        return "unreadable"


def record(kind, by_sys):
    recorder = kind.remote()
    get(recorder.add.remote(path := f"{new_scratch()}/episodes"))
    try:
        get(recorder.end.remote(by_sys), 20)
    except ray.exceptions.RayActorError:
        return read(path)


def main():
    start()
    return differs(
        [record(kind, by_sys) for kind in (Threaded, Async) for by_sys in (False, True)], [["first"] * 2] * 4
    )


run(main)
