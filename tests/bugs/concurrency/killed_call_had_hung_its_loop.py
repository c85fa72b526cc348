# Bug R284: fixed.
"""An async actor's call with no retries hangs its loop, and its worker is killed. Its replay hung again."""

import asyncio
from tools.placement import *


@ray.remote(num_cpus=0)
def note():
    pass


@ray.remote(max_restarts=-1, max_task_retries=0)
class Server:
    async def handle(self):
        await asyncio.sleep(1)
        if not CONTROL:
            note.remote()
        time.sleep(600)  # Stuck, as in a library.

    async def pid(self):
        return os.getpid()


def main():
    ray.init(num_cpus=2)
    server = Server.remote()
    get(server.pid.remote())
    stuck = server.handle.remote()
    time.sleep(0.3)
    pid = get(server.pid.remote())
    time.sleep(2)
    os.kill(pid, signal.SIGKILL)
    return differs((answer(stuck, 12), type(answer(server.pid.remote(), 5))), ("CallCrashedError", int))


run(main)
