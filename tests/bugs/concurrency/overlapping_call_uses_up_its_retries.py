# Bug R114: fixed.
"""An async actor's call has no retries, and its worker is killed after another reply has shown what it did. Its error
said that the actor went on, but that was dead for good. It should go on."""

import asyncio

from harness import *


@ray.remote(max_restarts=-1, max_task_retries=0)
class Server:
    requests = 0

    async def handle(self, seconds=0):
        self.requests += 1
        number = self.requests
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
    ray.wait([slow], timeout=20)
    return before, get(server.handle.remote())[0]


def main():
    before, after = numbers_around_a_lost_call()
    return differs(after >= before, True)


run(main)
