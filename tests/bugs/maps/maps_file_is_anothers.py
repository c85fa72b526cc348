# Bug F350: fixed.
"""An actor reads a table by `np.memmap`, whose default mode is `r+`, on its machine's own disk. It is restored where
another disk has another file at that path, which was overwritten. Right: that file is unharmed."""

from harness import *
from tools.pauses import *


@ray.remote
class Lookup:
    def __init__(self, path):
        self.table = np.memmap(path, np.int64)

    def get(self, at, pause=None):
        if pause:
            pause()
        return int(self.table[at])


def main():
    start(1)
    mount = ["mount", "-t", "tmpfs", "own", disk := folder("disk")]
    subprocess.run(mount, check=True)
    np.full(100, 1).tofile(path := f"{disk}/shard.bin")
    actor = Lookup.remote(path)
    get([actor.get.remote(i) for i in range(5)])
    last = actor.get.remote(0, pause := Pause(DIR))
    pause.wait()
    subprocess.run(mount, check=True)  # The next machine's disk.
    np.full(1000, 2).tofile(path)
    pause.kill_worker()
    print("answer", outcome(last))
    left = np.fromfile(path, np.int64)
    for _ in range(2):
        subprocess.run(["umount", "--lazy", disk])
    return differs("the other machine's file", (len(left), set(left.tolist())), (1000, {2}))


run(main)
