# Bug F13: fixed.
"""A task and an actor with GPUs keep counts in files that Python has opened, and that native code reads and writes.
Their replays began from the counts that the first run had left. Right: six visits each."""

from harness import *
from tools.pauses import *


def count(path, pause):
    with open(path, "w+b") as table:
        table.truncate(8 * 4000)
        for step in range(6):
            table.seek(0)
            visits = np.fromfile(table, dtype=np.int64)
            visits[step % 4] += 1
            table.seek(0)
            visits.tofile(table)
            if step == 4:
                pause()
    return int(visits.sum())


@ray.remote(num_gpus=1)
class Counter:
    def count(self, path, pause):
        return count(path, pause)


def main():
    start(3, 2, "--gpus", 1)
    totals = []
    for name, work in ("task", ray.remote(num_gpus=1)(count)), ("actor", Counter.remote().count):
        done = work.remote(path := folder(name) / "visits", pause := Pause(path.parent))
        pause.kill_worker()
        totals += [outcome(done), int(np.fromfile(path, dtype=np.int64).sum())]
    return differs("visits", totals, [6] * 4)


run(main)
