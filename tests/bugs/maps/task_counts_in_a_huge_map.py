# Bug F6: fixed.
"""A task counts five calls in a memory map of 64 MB, and loses its node. Its replay adds to what the file already
holds. Right: it counts five."""

from harness import *
from tools.pauses import *

import numpy as np

pause = Pause(DIR)


@ray.remote
def survey(path, ledger):
    grid = np.memmap(path, np.uint8, "r+")
    for number in range(5):
        grid[0] += 1
        ray.get(ledger.add.remote(number))
    pause()
    return int(grid[0])


def main():
    start()
    (path := folder("maps") / "grid").touch()
    os.truncate(path, 64 << 20)
    ledger = Ledger.remote()
    task = survey.remote(path, ledger)
    pause.kill_node()
    return differs("count", outcome(task), 5)


run(main)
