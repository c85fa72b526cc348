# Bug S25: fixed.
"""Steps read more than the disks have room to record. They wait for room for as long as that lasts, so a program that
would drop its refs on an error never does. Right: they raise `OutOfDiskError`, the actors go on as if they had not been
called, and the room that they took is free again. So it is with a command's long output, which was left out of the
record (S70)."""

from tools.answers import *


@ray.remote(num_cpus=0)
class Camera:
    def __init__(self):
        self.readings = []

    def read(self, size):
        self.readings.append(os.urandom(size)[:4])
        return self.readings


@ray.remote(num_cpus=0)
class AsyncCamera:
    def __init__(self):
        self.readings = []

    async def read(self, size):
        self.readings.append(os.urandom(size)[:4])
        return self.readings


@ray.remote(num_cpus=0)
class CommandCamera:
    def __init__(self):
        self.readings = []

    def read(self, size):
        self.readings.append(subprocess.check_output(["head", "-c", str(size), "/dev/urandom"])[:4])
        return self.readings


@ray.remote
def read(size):
    return ray.get(ray.put(len(os.urandom(size))))  # Its inputs are saved ahead of the put.


def main():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=240m", "none", DIR], check=True)
    start()
    cameras = [Camera.remote(), AsyncCamera.remote(), CommandCamera.remote()]
    before = get([camera.read.remote(4) for camera in cameras])
    errors = list(map(answer, [it.remote(120_000_000) for it in [read, *(camera.read for camera in cameras)]]))
    after = [answer(camera.read.remote(4))[:-1] for camera in cameras]
    size = answer(read.remote(2_000_000))
    subprocess.run(["umount", "--lazy", DIR], check=True)
    return differs((errors, after, size), (["OutOfDiskError"] * 4, before, 2_000_000))


run(main)
