# Bug R114: fixed.
"""An async actor's call has no retries, and its worker is killed after another reply has shown what it did. The
actor goes on without that call, and gives one number twice. It should give the next, and have the call's lock free."""

import asyncio

from harness import *


@ray.remote(max_restarts=-1, max_task_retries=0)
class Server:
    requests = 0

    def __init__(self):
        self.lock = asyncio.Lock()

    async def handle(self, seconds=0):
        self.requests += 1
        number = self.requests
        if seconds:
            async with self.lock:
                await asyncio.sleep(seconds)
        return number, os.getpid()


def numbers_around_a_lost_call():
    ray.init(num_cpus=2)
    server = Server.remote()
    get(server.handle.remote())
    slow = server.handle.remote(1 if CONTROL else 30)
    before, pid = get(server.handle.remote())
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    try:
        get(slow, 20)
        assert CONTROL
    except ray.exceptions.ActorUnavailableError:
        pass
    return before, get(server.handle.remote(0.01))[0]


def main():
    before, after = numbers_around_a_lost_call()
    return differs(after, before + 1)


run(main)
