# Bug F124: fixed.
"""An actor has a table in a writable map on its machine's own disk. It is restored where another disk has an older file
at that path, and goes on with that. Right: it has its own table."""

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
    np.full(100, 2).tofile(path)
    pause.kill_worker()
    answers = [outcome(last), outcome(actor.get.remote(1))]
    for _ in range(2):
        subprocess.run(["umount", "--lazy", disk])
    return differs("answers", answers, [1, 1])


run(main)
