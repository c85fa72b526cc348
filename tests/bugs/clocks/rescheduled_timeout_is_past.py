# Bug R5: fixed.
"""A task gives each step two seconds, by `Timeout.reschedule(time.monotonic() + 2)`. Its re-run was given the old
times, which its event loop found past, so it timed out. So it was with `loop.call_at`."""

import asyncio

from tools.tallies import *


@ray.remote(num_cpus=0)
class Sink:
    def __init__(self):
        self.items = []

    def add(self, item):
        self.items.append(item)

    def all(self):
        return self.items


async def feed(sink):
    async with asyncio.timeout(None) as timeout:
        for step in range(60):
            timeout.reschedule(time.monotonic() + 2)
            alarm = asyncio.get_running_loop().call_at(time.monotonic() + 2, asyncio.current_task().cancel)
            await sink.add.remote(step)
            await asyncio.sleep(0.1)
            alarm.cancel()
    return "done"


@ray.remote
def pump(sink):
    return asyncio.run(feed(sink))


def main():
    start()
    ref = pump.remote(sink := Sink.remote())
    node = node_of("tasks", "pump")
    wait_until(lambda: len(get(sink.all.remote())) >= 30)
    kill(node)
    return differs(answer(ref), "done")


run(main)
