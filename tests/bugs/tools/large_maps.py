"""Kills jobs just after their stores to a large map, by means that they read no other input for."""

import contextlib
import os
import time

import numpy as np
import psutil

WORDS = 5 << 20


def new_grid(path):
    """It is sparse."""
    return np.memmap(path, np.int64, "w+", shape=WORDS)


def stall(grid):
    while not grid[-1]:
        time.sleep(0.01)


def add_by_path(path):
    """For a process that is spawned."""
    (memory := np.memmap(path))[0] += 1
    time.sleep(1)
    del memory


def strike(grid, has_stored):
    """Kills each other process that has this map, and then ends the stall."""
    import harness

    assert harness.until(lambda: has_stored(grid), 90), f"nothing was stored to {grid.filename}"
    for process in psutil.Process(1).children(recursive=True) if not harness.CONTROL else ():
        with contextlib.suppress(OSError, psutil.Error), open(f"/proc/{process.pid}/maps") as table:
            if process.pid != os.getpid() and f"{grid.filename}\n" in table.read():
                process.kill()
    grid[-1] = 1
