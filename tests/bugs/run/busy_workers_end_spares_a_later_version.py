# Bug F2704: fixed.
"""A task leaves a ZIP file and a shelf open in globals. The driver writes to both while the worker runs another task.
Then that ends. Right: it does not finish its own versions over the driver's."""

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


@ray.remote
def wait_for_driver(path):
    Path(f"{path}.begun").touch()
    while not os.path.exists(f"{path}.over"):
        time.sleep(0.05)


def main():
    start(1, 1)
    get(record.remote(path := f"{DIR}/episodes"))
    other = wait_for_driver.remote(path)
    assert until(lambda: os.path.exists(f"{path}.begun"))
    with zipfile.ZipFile(f"{path}.zip", "w") as archive, shelve.Shelf(dbm.dumb.open(path)) as shelf:
        archive.writestr("driver", "y" * 500)
        shelf["driver"] = 2
    Path(f"{path}.over").touch()
    get(other)
    ray.shutdown()
    cli("down")
    return differs((zipfile.ZipFile(f"{path}.zip").testzip(), len(dbm.dumb.open(path, "r"))), (None, 2))


run(main)
