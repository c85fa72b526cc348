# Bug F6: fixed.
"""A task and an actor's call each change a large map that has data, in several ways, and die before they wait. The
re-run found its own stores there. Right: each is made once, and what another process wrote meanwhile stays."""

import threading

from harness import *
from tools.pauses import *

WORDS = 5 << 20


def change(grid, source):
    def in_thread():
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        grid[3 << 20] += 1

    grid[: 1 << 19] += 1
    grid[::100_000] *= 3
    (thread := threading.Thread(target=in_thread)).start()
    thread.join()
    with open(source, "rb") as file:
        assert os.preadv(file.fileno(), [grid[4 << 20 :][:4096]], 0) == 4096 * 8
    return int(grid[0])


class Grid:
    def __init__(self, path):
        self.grid = np.memmap(path, np.int64, "r+")

    def add(self, pause):
        self.grid[::100_000] += 1
        pause()
        return int(self.grid[0])


@ray.remote
def survey(path, source, pause):
    grid = np.memmap(path, np.int64, "r+")
    grid[0] += 1
    get(ray.put(0))
    first = change(grid, source)
    pause()
    return first


def main():
    start()
    paths, pauses = [folder(it) / "grid" for it in "ab"], [Pause(folder(it)) for it in "cd"]
    expected = [np.arange(WORDS), np.arange(WORDS)]
    for path in *paths, (source := folder("source") / "grid"):
        expected[0].tofile(path)
    calls = [survey.remote(paths[0], source, pauses[0]), ray.remote(Grid).remote(paths[1]).add.remote(pauses[1])]
    expected[0][0] += 1
    expected[1][::100_000] += 1
    firsts = [change(expected[0], source), 1]
    for path, pause, grid in zip(paths, pauses, expected, strict=True):
        pause.wait()
        grid[1_000_001] = np.memmap(path, np.int64, "r+")[1_000_001] = -1
        pause.kill_worker()
    found = outcome(calls), [int((np.fromfile(it, np.int64) != grid).sum()) for it, grid in zip(paths, expected)]
    return differs("replies and wrong words", found, (firsts, [0, 0]))


run(main)
