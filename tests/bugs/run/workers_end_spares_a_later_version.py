# Bug F2704: fixed.
"""A task leaves a ZIP file and a shelf open in globals. The driver writes to both, and the worker runs another task and
ends. Right: it does not finish its own versions over the driver's."""

import dbm.dumb
import shelve
import types
import zipfile

from harness import *


@ray.remote
def record(path):
    kept = sys.modules.setdefault("archives", types.ModuleType("archives"))
    kept.archive, kept.shelf = zipfile.ZipFile(f"{path}.zip", "w"), shelve.Shelf(dbm.dumb.open(path))
    kept.archive.writestr("task", "x")
    kept.shelf["task"] = 1
    kept.shelf.sync()


def main():
    start(1, 1)
    get(record.remote(path := f"{DIR}/episodes"))
    with zipfile.ZipFile(f"{path}.zip", "w") as archive, shelve.Shelf(dbm.dumb.open(path)) as shelf:
        archive.writestr("driver", "y" * 500)
        shelf["driver"] = 2
    get(ray.remote(lambda: None).remote())
    ray.shutdown()
    cli("down")
    return differs((zipfile.ZipFile(f"{path}.zip").testzip(), len(dbm.dumb.open(path, "r"))), (None, 2))


run(main)
