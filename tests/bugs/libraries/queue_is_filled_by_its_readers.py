# Bug G2: fixed.
"""Over a thousand coroutines wait on one queue. No fault. They take up all of its actor's calls, so no `put` ever
runs. Each should get an item."""

from tools.placement import *

import asyncio

from upwell.util.queue import Queue

READERS = 10 if CONTROL else 1100


async def read_all(queue):
    readers = [asyncio.ensure_future(queue.get_async()) for _ in range(READERS)]
    await asyncio.sleep(2)
    queue.put_nowait_batch(range(READERS))
    return len(set(await asyncio.gather(*readers)))


def main():
    ray.init(num_cpus=2)
    return differs(outcome(lambda: asyncio.run(read_all(Queue())), 60), READERS)


run(main)
