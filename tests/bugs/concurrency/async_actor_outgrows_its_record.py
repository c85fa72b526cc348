# Bug R8: fixed.
# It needs spare cores.
"""An async actor's coroutine makes 300 MB of noise in a `for` loop, and then waits for more work. After a node kill
the actor is dead for good, since its record has overflowed. It should come back with its count."""

from tools.tallies import *

import asyncio


@ray.remote
class Source:
    def __init__(self):
        self.made = 0

    async def start(self):
        self.orders = asyncio.Queue()
        self.maker = asyncio.create_task(self.make())

    async def make(self):
        for _ in range(1000):
            size = await self.orders.get()
            self.latest = os.urandom(size)
            self.made += 1

    async def order(self, size):
        await self.orders.put(size)

    async def count(self):
        return self.made


def main():
    start()
    source = Source.remote()
    node = node_of("actors", "Source")
    get(source.start.remote())
    for _ in range(300):
        get(source.order.remote(1 << 20))
    wait_until(lambda: get(source.count.remote()) == 300)
    kill(node)
    return differs(answer(source.count.remote(), 90), 300)


run(main)
