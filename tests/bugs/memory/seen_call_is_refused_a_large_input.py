# Bug S25: fixed.
"""Another reply shows what an async call has done so far, and that call then reads more at once than the disks have
room to record. It waits for ever. It should raise `OutOfDiskError`, and keep what was shown, also in a replay."""

import asyncio

from tools.answers import *


@ray.remote
class Camera:
    def __init__(self):
        self.notes, self.trigger = [], asyncio.Event()

    async def read(self, size, is_command):
        self.notes.append("open")
        await self.trigger.wait()
        command = f"echo >> {DIR}/runs; head -c {size} /dev/urandom"
        try:
            return len(subprocess.check_output(command, shell=True) if is_command else os.urandom(size))
        except Exception as error:
            self.notes.append(str(error))
            raise

    async def look(self):
        return self.notes, os.getpid()

    async def shoot(self):
        self.trigger.set()


def main():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=120m", "none", DIR], check=True)
    start()
    cameras, size = [Camera.options(num_cpus=0).remote() for _ in range(2)], 1_000 if CONTROL else 40_000_000
    frames = [camera.read.remote(size, number) for number, camera in enumerate(cameras)]
    for camera in cameras:
        wait_until(lambda camera=camera: get(camera.look.remote())[0])
        camera.shoot.remote()
    got = [answer(frame, 15) for frame in frames]
    if differs(got, [size if CONTROL else "OutOfDiskError"] * 2):
        subprocess.run(["umount", "--lazy", DIR], check=True)
        return True
    before, pids = zip(*get([camera.look.remote() for camera in cameras]), strict=True)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    after, runs = [answer(camera.look.remote())[0] for camera in cameras], os.path.getsize(f"{DIR}/runs")
    subprocess.run(["umount", "--lazy", DIR], check=True)
    return differs((after, [notes[0] for notes in after], runs), (list(before), ["open"] * 2, 1))


run(main)
