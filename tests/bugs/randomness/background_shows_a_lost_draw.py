# Bug B6702: fixed.
"""An actor's thread or coroutine outlives its call, draws a secret, and has native code make a file of that name. Its
worker is killed as soon as the file shows. The output gate knew only the inputs of steps, so the replay drew another.
Right: there is one file, and the actor has its name."""

import asyncio
import ctypes
import secrets
import threading

from harness import *
from tools.pauses import *


def draw(place):
    name = secrets.token_hex(4)
    os.close(ctypes.CDLL(None).creat(bytes(place / name), 0o600))
    sum(range(10**7))
    return name


@ray.remote(num_cpus=0)
class Threaded:
    def pid(self):
        return os.getpid()

    def begin(self, place):
        self.thread = threading.Thread(target=lambda: (time.sleep(0.5), setattr(self, "name", draw(place))))
        self.thread.start()

    def result(self):
        self.thread.join()
        return self.name


@ray.remote(num_cpus=0)
class Async:
    def pid(self):
        return os.getpid()

    async def later(self, place):
        await asyncio.sleep(0.5)
        return draw(place)

    async def begin(self, place):
        self.task = asyncio.create_task(self.later(place))

    async def result(self):
        return await self.task


def main():
    start()
    extra = {}
    for kind, cls in ("thread", Threaded), ("coroutine", Async):
        actor, place = cls.remote(), folder(kind)
        pid = get(actor.pid.remote())
        get(actor.begin.remote(place))
        while not os.listdir(place):
            time.sleep(0.001)
        if not CONTROL:
            os.kill(pid, signal.SIGKILL)
        name = outcome(actor.result.remote())
        extra[kind] = set(os.listdir(place)) ^ {name}
    return differs("other names", extra, {"thread": set(), "coroutine": set()})


run(main)
