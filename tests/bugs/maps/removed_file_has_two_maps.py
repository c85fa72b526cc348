# Bug K75: fixed.
"""An actor with no pickle has a large map, and a second map of its file or a file object on it. It removes the file,
and dies later. It should come back, with each way to the file showing what is written by the other."""

from harness import *
from tools.checkpoints import *


@ray.remote
class Buffer:
    def __init__(self, path, way):
        self.path, self.numbers = path, (number for number in range(1, 10**9))
        self.slots = np.memmap(path, "u1", "w+", shape=40 << 20)
        self.other = np.memmap(path, "u1", "r+") if way == "map" else open(path, "r+b", buffering=0)  # noqa: SIM115

    def work(self):
        self.slots[0] += next(self.numbers)
        return int(self.other[0]) if isinstance(self.other, np.memmap) else self.other.seek(0) or self.other.read(1)[0]

    def remove(self):
        os.remove(self.path)
        with ray.unrecorded():
            Path(f"{self.path}.pid").write_text(os.readlink("/proc/self"))


def main():
    start()
    calls = []
    for way in "map", "file":
        buffer = Buffer.remote(path := f"{DIR}/{way}", way)
        get([buffer.work.remote(), buffer.remove.remote(), buffer.work.remote()])
        if not CONTROL:
            os.kill(int(Path(f"{path}.pid").read_text()), signal.SIGKILL)
        calls.append(buffer.work.remote())
    return differs([answer(call, 8) for call in calls], [6, 6])


run(main)
