# Bug K1: fixed.
"""An actor maps an index, and the next version is published by an atomic rename. The live actor keeps the old one,
but a recovered actor silently has the new one. It should answer as before."""

from harness import *
from tools.checkpoints import *


@ray.remote
class Index:
    def __init__(self, path):
        self.table = np.load(path, mmap_mode="r")

    def look_up(self, row):
        return int(self.table[row])

    def work(self):
        return sum(range(3_000_000))


def main():
    start()
    np.save(f"{DIR}/index.npy", np.full(500_000, 1))
    index = Index.remote(f"{DIR}/index.npy")
    keep_busy(index)
    time.sleep(3)
    np.save(f"{DIR}/next.npy", np.full(500_000, 2))
    os.replace(f"{DIR}/next.npy", f"{DIR}/index.npy")
    lose("Index")
    return differs(answer(index.look_up.remote(7)), 1)


run(main)
