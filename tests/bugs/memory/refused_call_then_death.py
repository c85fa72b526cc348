# Bug L5: fixed.
"""An `every_call` actor grows too large for the disks, and its call waits for ever. Right: the call raises, what it
read is kept once there is room, and a death before then costs only calls that have raised."""

from tools.answers import *


@ray.remote(checkpoint="pickle_every_call")
class Camera:
    def __init__(self):
        self.readings = []

    def read(self, size):
        with ray.unrecorded():
            self.frames = os.urandom(size)
            self.readings.append(os.urandom(4).hex())
        return os.getpid(), self.readings


def main():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", DIR], check=True)
    start()
    camera = Camera.remote()

    def read(size):
        ref = camera.read.remote(size)
        return answer(ref) if ray.wait([ref], timeout=20)[0] else "no answer in 20 s"

    errors = [read(60_000_000)]
    pid, before = read(1)
    errors.append(read(60_000_000))
    os.kill(pid, signal.SIGKILL)
    _, after = read(1)
    subprocess.run(["umount", "--lazy", DIR], check=True)
    return differs((errors, len(before), after[:-1]), (["OutOfDiskError"] * 2, 2, before))


run(main)
