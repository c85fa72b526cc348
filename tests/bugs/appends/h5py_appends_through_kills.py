# Bug F13: fixed.
"""Tasks add episodes to HDF5 files, opening the file for each or keeping it open, and their workers are killed at any
moment. Their replays added the episodes again. Right: each is there once."""

import contextlib
import random

from harness import *
from tools.pauses import *

import h5py

EPISODES, KILLS = 40, 4


def add(file):
    rows = file["rows"] if "rows" in file else file.create_dataset("rows", (0,), "i8", maxshape=(None,))
    rows.resize((len(rows) + 1,))
    rows[-1] = len(rows)


@ray.remote(max_retries=-1)
def reopen(path):
    import h5py

    for _ in range(EPISODES):
        with h5py.File(path, "a") as file:
            add(file)
        time.sleep(0.02)


@ray.remote(max_retries=-1)
def keep_open(path):
    import h5py

    with h5py.File(path, "a") as file:
        for _ in range(EPISODES):
            add(file)
            file.flush()
            time.sleep(0.02)


def kill_writer(path, name):
    """Once it has changed the file again."""
    changed_ns = path.stat().st_mtime_ns if path.exists() else 0
    if until(lambda: path.exists() and path.stat().st_mtime_ns != changed_ns, 5):
        time.sleep(random.random() / 10)
        for process in psutil.Process(1).children(recursive=True):
            with contextlib.suppress(psutil.Error):
                if name in " ".join(process.cmdline()) and not CONTROL:
                    process.kill()
        time.sleep(0.05)


def main():
    start()
    found = {}
    for task in reopen, keep_open:
        done = task.remote(path := folder(name := task.__name__) / "episodes.h5")
        for _ in range(KILLS):
            kill_writer(path, name)
        error = outcome(done, 90)
        with h5py.File(path) as file:
            found[name] = error or file["rows"][:].tolist()
    return differs("wrong", {name: it for name, it in found.items() if it != [*range(1, EPISODES + 1)]}, {})


run(main)
