# Bug F6: fixed.
"""An actor with 16 MB of state counts visits in a memory map. All its calls are answered, and then its node dies.
The replay counts them again. Right: 20 calls make a count of 20."""

from harness import *
from tools.pauses import *


@ray.remote
class Visits:
    def __init__(self, path):
        self.values, self.counts = np.random.rand(2_000_000), np.memmap(path, "i8", "w+", shape=(4,))

    def visit(self):
        self.counts[0] += 1

    def count(self):
        return int(self.counts[0])


def main():
    start()
    visits = Visits.remote(folder("tables") / "visits.bin")
    get(visits.count.remote())
    node = node_of("actors", "Visits")
    get([visits.visit.remote() for _ in range(20)])
    kill(node)
    return differs("count", outcome(visits.count.remote()), 20)


run(main)
