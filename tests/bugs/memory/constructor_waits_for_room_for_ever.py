# Bug L5: fixed.
"""The disks have no room for the first checkpoint of an `every_call` actor, nor for one that another actor needs with a
reply. Their calls wait for room for as long as that lasts, so a program that would drop refs on an error never does.
Right: they raise `OutOfDiskError`, and the second actor goes on as if it had not been called."""

from tools.answers import *


@ray.remote(checkpoint="pickle_every_call")
class Camera:
    def __init__(self, size):
        with ray.unrecorded():
            self.frames = os.urandom(size)

    def read(self):
        return "read"


@ray.remote(checkpoint="pickle")
class Recorder:
    def __init__(self):
        self.frames = []

    def read(self, size):
        self.frames.append(os.urandom(size))
        return [frame[:4] for frame in self.frames]


def main():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", DIR], check=True)
    start()
    recorder = Recorder.remote()
    before = get(recorder.read.remote(4))
    errors = answers([Camera.remote(60_000_000).read.remote(), recorder.read.remote(60_000_000)], 18)
    after = answer(recorder.read.remote(4))[:-1]
    subprocess.run(["umount", "--lazy", DIR], check=True)
    return differs((errors, after), (["OutOfDiskError"] * 2, before))


run(main)
