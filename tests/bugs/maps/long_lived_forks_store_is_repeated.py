# Bug F6: fixed.
"""An actor has a long-lived fork add 1 to a small inherited map in each call. Its worker is killed in the fifth call,
after the fork has answered. Right: the counts are 1 to 8."""

import multiprocessing

from harness import *
from tools.pauses import *


def serve(counts, pipe):
    while pipe.recv():
        counts[0] += 1
        pipe.send(int(counts[0]))


@ray.remote
class Counter:
    def __init__(self, path):
        self.counts, (self.pipe, theirs) = np.memmap(path, "i8", "r+"), multiprocessing.Pipe()
        multiprocessing.Process(target=serve, args=(self.counts, theirs), daemon=True).start()

    def add(self, pause):
        self.pipe.send(True)
        count = self.pipe.recv()
        pause()
        return count


def main():
    start()
    pause = Pause(place := folder("map"))
    (place / "counts").write_bytes(bytes(4096))
    counter, got = Counter.remote(str(place / "counts")), []
    for step in range(8):
        result = counter.add.remote(pause if step == 4 else int)
        if step == 4:
            pause.kill_worker()
        got.append(outcome(result, 20))
    return differs("counts", got, list(range(1, 9)))


run(main)
