# Bug R7161: fixed.
"""LOST actor; one death. An async actor's work in `asyncio.to_thread` times itself by `loop.time()`. The recovery
ends in `ActorDiedError`: "its reply was different". Right: a replay gets the same clock, as it does on the loop's
own thread.
"""

from tools.lost_actors import *

import asyncio


@ray.remote
class Inference:
    def __init__(self):
        self.latencies = []

    def forward(self, loop, queued_at):
        return loop.time() - queued_at

    async def step(self, n):
        loop = asyncio.get_running_loop()
        self.latencies.append(await asyncio.to_thread(self.forward, loop, loop.time()))
        return self.latencies[-1]

    async def history(self):
        return self.latencies


def main():
    start()
    return count_lost(Inference, actors=2, before=10)


run(main)
