# Bug K75: open.
"""An actor has images for a large map. It has a command remove the file, and dies in that call. It should come back."""

from harness import *
from _tools import *


@ray.remote
class Buffer:
    def __init__(self, path):
        self.path, self.numbers = path, (number for number in range(1, 10**9))
        self.slots = np.memmap(path, float, "w+", shape=5 << 20)

    def work(self):
        self.slots[0] += next(self.numbers)
        return float(self.slots[0])

    def remove(self):
        subprocess.run(["rm", self.path], check=True)
        with ray.unrecorded():
            if not CONTROL and not os.path.exists(f"{self.path}.died"):
                open(f"{self.path}.died", "w").close()
                os.kill(int(os.readlink("/proc/self")), signal.SIGKILL)


def main():
    start()
    buffer = Buffer.remote(f"{DIR}/slots")
    return differs(answer([buffer.work.remote(), buffer.remove.remote(), buffer.work.remote()], 10), [1, None, 3])


run(main)
