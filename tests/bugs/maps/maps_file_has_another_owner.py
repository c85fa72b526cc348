# Bug F350: fixed.
"""An actor maps a table that is another user's, of which each machine has a copy. It died as it moved."""

from harness import *
from tools.pauses import *
import ctypes
import gc


@ray.remote
class Lookup:
    def __init__(self, path):
        self.table = np.memmap(path, np.int64)

    def get(self, at, pause=None):
        if pause:
            pause()
        return int(self.table[at])


def provide(disk):
    subprocess.run(["mount", "-t", "tmpfs", "own", disk], check=True)
    np.full(100, 7).tofile(path := f"{disk}/table.bin")
    os.chmod(path, 0o666)
    os.chown(path, 1000, 1000)
    return path


def main():
    start(1)
    actor = Lookup.remote(provide(disk := folder("disk")))
    get([actor.get.remote(i) for i in range(5)])
    last = actor.get.remote(0, pause := Pause(DIR))
    pause.wait()
    provide(disk)  # The next machine's disk has the same table.
    pause.kill_worker()
    got = [outcome(last, 15), outcome(actor.get.remote(1), 5)]
    for _ in range(2):
        subprocess.run(["umount", "--lazy", disk])
    return differs("answers", got, [7, 7])


run(main)
