# Bug R8: fixed.
"""An async actor's heartbeat coroutine tells a monitor its PID. After a node kill the actor is dead for good. It
should come back with its 20 acknowledged calls."""

from tools.tallies import *

import asyncio


@ray.remote(num_cpus=0)
class Monitor:
    def beat(self, pid):
        pass


@ray.remote
class Server:
    def __init__(self):
        self.served = 0

    async def start(self, monitor):
        self.heart = asyncio.create_task(self.beat(monitor))

    async def beat(self, monitor):
        while True:
            await asyncio.sleep(0.05)
            monitor.beat.remote(os.getpid())

    async def serve(self):
        await asyncio.sleep(0.02)
        self.served += 1
        return self.served


def main():
    start()
    monitor, server = Monitor.remote(), Server.remote()
    node = node_of("actors", "Server")
    get(server.start.remote(monitor))
    for _ in range(20):
        get(server.serve.remote())
    kill(node)
    return differs(answer(server.serve.remote()), 21)


run(main)
