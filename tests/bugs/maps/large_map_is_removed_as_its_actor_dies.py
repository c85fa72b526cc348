# Bug K75: fixed.
"""An actor has images for a large map. A command removes the file, and the actor dies before that has ended. It should
come back."""

from harness import *
from tools.checkpoints import *


@ray.remote
class Buffer:
    def __init__(self, path):
        self.path, self.numbers = path, (number for number in range(1, 10**9))
        self.slots = np.memmap(path, float, "w+", shape=5 << 20)

    def work(self):
        self.slots[0] += next(self.numbers)
        return float(self.slots[0])

    def remove(self):
        with ray.unrecorded():
            pid = os.readlink("/proc/self")
        subprocess.run(f"rm {self.path} && {'true' if CONTROL else 'kill -9'} {pid}", shell=True, check=False)


def main():
    start()
    buffer = Buffer.remote(f"{DIR}/slots")
    return differs(answer([buffer.work.remote(), buffer.remove.remote(), buffer.work.remote()], 40), [1, None, 3])


run(main)
