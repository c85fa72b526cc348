# Bug F124: fixed.
"""An actor counts in a large memory map on a disk of its machine's own. It loses its worker, and the disk is another
one by then, as on the next machine. It dies for good. Right: it counts on."""

from harness import *
from tools.pauses import *


@ray.remote
class Counter:
    def __init__(self, disk):
        self.cells = np.memmap(tempfile.mkdtemp(dir=disk) + "/cells", np.int64, "w+", shape=5 << 20)

    def add(self, pause=None):
        self.cells[0] += 1
        if pause:
            pause()
        return int(self.cells[0])


def main():
    start(1)
    mount = ["mount", "-t", "tmpfs", "own", disk := folder("disk")]
    subprocess.run(mount, check=True)
    counter = Counter.remote(disk)
    get([counter.add.remote() for _ in range(5)])
    last = counter.add.remote(pause := Pause(DIR))
    pause.wait()
    subprocess.run(["true"] if CONTROL else mount, check=True)
    pause.kill_worker()
    counts = [outcome(last), outcome(counter.add.remote())]
    counts += [int(np.fromfile(path, np.int64)[0]) for path in disk.glob("*/cells")]
    for _ in range(2):
        subprocess.run(["umount", "--lazy", disk])
    return differs("counts", counts, [6, 7, 7])


run(main)
