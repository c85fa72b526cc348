# Bug F6: fixed.
"""A task counts to five in a memory map of 64 MB, with no wait, and loses its node. Its replay adds to what the
file already holds. Right: it counts five."""

from harness import *
from tools.pauses import *

import numpy as np

pause = Pause(DIR)


@ray.remote
def survey(path):
    grid = np.memmap(path, np.uint8, "r+")
    for _ in range(5):
        grid[0] += 1
    pause()
    return int(grid[0])


def main():
    start()
    (path := folder("maps") / "grid").touch()
    os.truncate(path, 64 << 20)
    task = survey.remote(path)
    pause.kill_node()
    return differs("count", outcome(task), 5)


run(main)
