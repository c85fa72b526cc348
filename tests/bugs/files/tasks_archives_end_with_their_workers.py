# Bug F2704: fixed.
# It takes a minute or so.
"""Tasks share a ZIP file, an HDF5 file and a shelf in globals. Their worker ends with its script's private node, for
being idle, or with its cluster. The files are left unreadable. Right: they have what every task wrote."""

import shelve
import sys
import types
import zipfile

import h5py
from harness import *


@ray.remote
def record(path, name):
    kept = vars(sys.modules.setdefault("archives", types.ModuleType("archives")))
    if path not in kept:
        kept[path] = zipfile.ZipFile(f"{path}.zip", "w"), h5py.File(f"{path}.h5", "w"), shelve.open(path)
    archive, arrays, shelf = kept[path]
    archive.writestr(name, "x")
    arrays[name] = shelf[name] = np.arange(10)
    if CONTROL and name == "second":
        [it.close() for it in kept.pop(path)]
    return os.getpid()


def record_both(path):
    (pid,) = {get(record.remote(path, name)) for name in ("first", "second")}
    return pid


def read(path):
    try:
        return zipfile.ZipFile(f"{path}.zip").namelist(), list(h5py.File(f"{path}.h5")), sorted(shelve.open(path, "r"))
    except Exception as error:
        return repr(error)


def main():
    ray.init(num_cpus=1)
    record_both(private := f"{new_scratch()}/private")
    ray.shutdown()
    found = [read(private)]
    start(3, 1)
    pid = record_both(idle := f"{DIR}/idle")
    assert until(lambda: not psutil.pid_exists(pid), 150)
    record_both(down := f"{DIR}/down")
    ray.shutdown()
    cli("down")
    return differs([*found, read(idle), read(down)], [(["first", "second"],) * 3] * 3)


run(main)
