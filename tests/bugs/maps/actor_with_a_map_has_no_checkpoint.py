# Bug K4: fixed.
"""An actor has a large writable map, and cannot be pickled. So it had no checkpoint, and its replay read its own later
writes. It should come back from an image, also after the map's file has been renamed."""

from harness import *
from tools.checkpoints import *


@ray.remote
class Buffer:
    def __init__(self, path):
        self.path, self.numbers = path, (number for number in range(1, 10**9))
        self.slots = np.memmap(path, float, "r+")

    def work(self):
        self.slots[0] += next(self.numbers)
        return float(self.slots[0])

    def move(self):
        os.rename(self.path, f"{self.path}.full")


def main():
    start()
    with open(path := f"{DIR}/slots", "wb") as file:
        file.truncate(40 << 20)
    buffer = Buffer.remote(path)
    get([buffer.work.remote() for _ in range(3)])
    lose("Buffer")
    found = [answer(buffer.work.remote()), answer(buffer.move.remote()), answer(buffer.work.remote())]
    ray.kill(buffer, no_restart=False)
    return differs(
        [*found, answer(buffer.work.remote()), np.fromfile(f"{path}.full", count=1)[0]], [10, None, 15, 21, 21]
    )


run(main)
