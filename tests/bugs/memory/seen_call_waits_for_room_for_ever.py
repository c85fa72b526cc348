# Bug S25: fixed.
"""Another reply shows what an async call has done so far, and that call then reads, in small pieces, more than the
disks have room to record. It waits for room for as long as that lasts. It should raise `OutOfDiskError`, and keep
what was shown."""

import asyncio

from tools.answers import *


@ray.remote
class Camera:
    def __init__(self):
        self.is_open, self.trigger = False, asyncio.Event()

    async def read(self, size):
        self.is_open = True
        await self.trigger.wait()
        return sum(len(os.urandom(size // 100)) for _ in range(100))

    async def look(self):
        return self.is_open

    async def shoot(self):
        self.trigger.set()


def main():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=120m", "none", DIR], check=True)
    start()
    camera = Camera.remote()
    frame = camera.read.remote(1_000 if CONTROL else 40_000_000)
    wait_until(lambda: get(camera.look.remote()))
    camera.shoot.remote()
    got = answer(frame, 15)
    is_wrong = differs(got, 1_000 if CONTROL else "OutOfDiskError") or differs(answer(camera.look.remote()), True)
    subprocess.run(["umount", "--lazy", DIR], check=True)
    return is_wrong


run(main)
