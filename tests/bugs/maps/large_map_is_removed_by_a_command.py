# Bug K75: fixed.
# It needs spare cores.
"""An actor has images for a large map. It has a command or C remove the file, and dies in that call. It was
ended. It should come back."""

import ctypes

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

    def remove(self, is_native):
        if is_native:
            ctypes.CDLL(None).unlink(self.path.encode())
        else:
            subprocess.run(["rm", self.path], check=True)
        with ray.unrecorded():
            if not CONTROL and not os.path.exists(f"{self.path}.died"):
                open(f"{self.path}.died", "w").close()
                os.kill(int(os.readlink("/proc/self")), signal.SIGKILL)


def main():
    start()
    calls = []
    for is_native in False, True:
        buffer = Buffer.remote(f"{DIR}/slots-{is_native}")
        calls += buffer.work.remote(), buffer.remove.remote(is_native), buffer.work.remote()
    return differs(answer(calls, 20), [1, None, 3] * 2)


run(main)
