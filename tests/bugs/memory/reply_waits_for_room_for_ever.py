# Bug L5: fixed.
"""The disks have no room for the checkpoint of an `every_call` actor. Its reply waits for room for as long as that
lasts, so a program that would drop its refs on an error never does. It should raise `OutOfDiskError`, as others do."""

from tools.answers import *


@ray.remote(checkpoint="every_call")
class Camera:
    def read(self, size):
        with ray.unrecorded():
            self.frames = os.urandom(size)
        return "read"


def main():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", DIR], check=True)
    start()
    ref = Camera.remote().read.remote(1_000 if CONTROL else 60_000_000)
    got = answer(ref, 8)
    subprocess.run(["umount", "--lazy", DIR], check=True)
    return differs(got, "read" if CONTROL else "OutOfDiskError")


run(main)
