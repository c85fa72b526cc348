# Bug F6: fixed.
"""A small actor counts visits in a memory map that nobody else writes. Its node dies after a call has counted, and
before it answers. The re-run counts again. Right: five calls answer 1 to 5."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
class Visits:
    def __init__(self, path):
        self.counts = np.memmap(path, "i8", "w+", shape=(4,))

    def visit(self):
        self.counts[0] += 1
        if self.counts[0] == 3:
            pause()
        return int(self.counts[0])


def main():
    start()
    visits = Visits.remote(folder("tables") / "visits.bin")
    replies = [visits.visit.remote() for _ in range(2)]
    get(replies)
    replies += [visits.visit.remote() for _ in range(3)]
    pause.kill_node()
    return differs("counts", outcome(replies), [1, 2, 3, 4, 5])


run(main)
