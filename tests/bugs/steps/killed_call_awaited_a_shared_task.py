# Bug R284: fixed.
"""An async actor's calls await one task. Its worker is killed while one with no retries waits there. The engine
cancelled that call in the replay, and so the task, and every later call failed."""

import asyncio

from tools.placement import *


@ray.remote(max_restarts=-1, max_task_retries=0)
class Server:
    loading = None

    async def load(self):
        await asyncio.sleep(3)
        return "model"

    async def start(self):
        self.loading = asyncio.create_task(self.load())

    async def predict(self):
        return await self.loading

    async def pid(self):
        return os.getpid()


def main():
    ray.init(num_cpus=2)
    server = Server.remote()
    get(server.start.remote())
    first = server.predict.remote()
    time.sleep(0.3)
    pid = get(server.pid.remote())
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    print("the call that was running:", answer(first))
    return differs([answer(server.predict.remote()) for _ in range(3)], ["model"] * 3)


run(main)
