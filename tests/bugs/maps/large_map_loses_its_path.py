# Bug K75: fixed.
"""Actors that have images for a large map die in the call that puts its file aside, in the call that removes it, and
after one has removed it while it is mapped. They waited for ever. They should come back."""

from harness import *
from tools.checkpoints import *


@ray.remote(num_cpus=0)
class Buffer:
    def __init__(self, path):
        self.path, self.numbers = path, (number for number in range(1, 10**9))
        self.slots = np.memmap(path, float, "w+", shape=5 << 18)

    def work(self, batch=b""):
        self.slots[0] += next(self.numbers)
        return float(self.slots[0])

    def put_aside(self):
        os.renames(self.path, f"{self.path}.full/0")
        Path(self.path).write_bytes(b"another")
        self.die_once()

    def remove(self, *, dies):
        os.remove(self.path)
        if dies:
            self.die_once()

    def die_once(self):
        with ray.unrecorded():
            if not CONTROL and not os.path.exists(f"{self.path}.died"):
                open(f"{self.path}.died", "w").close()
                os.kill(int(os.readlink("/proc/self")), signal.SIGKILL)


def main():
    start()
    moved, cut, removed = buffers = [Buffer.remote(f"{DIR}/{name}") for name in ("moved", "cut", "removed")]
    get([it.work.remote(b"" if it is cut else os.urandom(5 << 20)) for it in buffers for _ in range(3)])
    moved.put_aside.remote(), cut.remove.remote(dies=True)
    get([removed.remove.remote(dies=False), removed.work.remote()])
    ray.kill(removed, no_restart=False)
    found = [answer(it.work.remote(), 15) for it in buffers]
    for buffer in buffers:
        ray.kill(buffer, no_restart=False)
    found += [answer(it.work.remote(), 15) for it in buffers]
    return differs([*found, np.fromfile(f"{DIR}/moved.full/0", count=1)[0]], [10, 10, 15, 15, 15, 21, 15])


run(main)
