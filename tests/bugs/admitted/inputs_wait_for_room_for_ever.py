# Bug S25: open.
"""A call reads more than the disks have room to record. It waits for room for as long as that lasts, so a program that
would drop its refs on an error never does. It should raise `OutOfDiskError`."""

from _tools import *


@ray.remote
class Camera:
    def read(self, size):
        self.frames = os.urandom(size)
        return "read"


def main():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", DIR], check=True)
    start()
    ref = Camera.remote().read.remote(1_000 if CONTROL else 120_000_000)
    got = answer(ref) if ray.wait([ref], timeout=8)[0] else "no answer in 8 s"
    subprocess.run(["umount", "--lazy", DIR], check=True)
    return got != "read" and differs(got, "OutOfDiskError")


run(main)
