# Bug S25: fixed.
"""Calls read more than the disks have room for, all of which is recorded in the log. That fills them to the end, and
every node stops. Right: the nodes stay up, and the calls are answered once there is room."""

from tools.answers import *


@ray.remote
class Camera:
    def read(self, size):
        self.frames = os.urandom(size)
        return "read"


def main():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", DIR], check=True)
    start()
    camera = Camera.remote()
    refs = [camera.read.remote(1_000 if CONTROL else 60_000_000) for _ in range(2)]
    ray.wait(refs, num_returns=2, timeout=5)
    subprocess.run(["mount", "-o", "remount,size=2g", DIR], check=True)
    got = get(refs) if len(ray.wait(refs, num_returns=2, timeout=30)[0]) == 2 else "no answer in 30 s"
    subprocess.run(["umount", "--lazy", DIR], check=True)
    return differs(got, ["read"] * 2)


run(main)
