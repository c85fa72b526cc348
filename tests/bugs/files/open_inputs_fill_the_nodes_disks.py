# Bug F7410: fixed.
"""A cost that nothing records, with no fault. An actor opens six shards of 20 MB in its constructor, and reads four
bytes. Each shard is now copied whole into the log as the constructor ends, which takes seconds, and about nine times
their size on the nodes' disks. Before d63739e2 it took nothing. The control closes them in the constructor.
"""

from pathlib import Path

from harness import *

WORK = Path(new_scratch())


@ray.remote
class Loader:
    def __init__(self):
        self.shards = [open(it, "rb") for it in sorted(WORK.iterdir())]
        self.head = self.shards[0].read(4)
        for shard in self.shards if CONTROL else ():
            shard.close()

    def first(self):
        return self.head


def used_mb():
    return int(subprocess.run(["du", "-sm", DIR], stdout=subprocess.PIPE).stdout.split()[0])


def main():
    start()
    for number in range(6):
        (WORK / str(number)).write_bytes(os.urandom(20 << 20))
    before, began = used_mb(), time.monotonic()
    get((loader := Loader.remote()).first.remote(), 90)
    print(f"{time.monotonic() - began:.2f} s, and {(grown := used_mb() - before)} MB more on the nodes' disks")
    return loader and grown > 120


run(main)
