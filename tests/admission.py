"""Holds back the next test while the machine's cores are all taken, as `make --load-average` holds back a job.

How many tests fit side by side depends on which they are, and on how much of its cores a virtual machine really gets.
Workers run at a low priority, so on a crowded machine they starve, and tests run out of time for no fault of Upwell's.
"""

import os
import random
import re
import statistics
import time
from pathlib import Path

BUSY_LOAD = 1.5 * len(os.sched_getaffinity(0))
LONGEST_WAIT_S = 90


def _load() -> float:
    """The threads that want a core or wait for a disk just now. The kernel's own averages lag by a minute."""
    counts = []
    for _ in range(5):
        found = re.findall(r"^procs_(?:running|blocked) (\d+)", Path("/proc/stat").read_text(), re.MULTILINE)
        counts.append(sum(map(int, found)))
        time.sleep(0.02)
    return statistics.mean(counts)


def await_spare_cores(process: int, processes: int) -> None:
    """The first few processes never wait, so that tests go on whatever else fills the machine."""
    if process >= max(3, processes // 4):
        deadline = time.monotonic() + LONGEST_WAIT_S
        while _load() > BUSY_LOAD and time.monotonic() < deadline:
            time.sleep(random.SystemRandom().uniform(0.5, 3))  # Or all would begin at once.
