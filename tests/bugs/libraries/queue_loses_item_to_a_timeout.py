# Bug G2: fixed.
"""A coroutine polls a queue with `asyncio.wait_for(queue.get_async(), ...)`. Each wait that timed out swallows a
later item. Every item should be read. No fault needed."""

import asyncio

from tools.placement import *
from upwell.util.queue import Queue


async def read_all(get, put):
    for _ in range(2):
        with contextlib.suppress(asyncio.TimeoutError):
            await asyncio.wait_for(get(), 0.5)
    await asyncio.sleep(1)
    for item in range(5):
        await put(item)
    items = []
    with contextlib.suppress(asyncio.TimeoutError):
        while True:
            items.append(await asyncio.wait_for(get(), 2))
    return items


def main():
    ray.init(num_cpus=1)
    queue = asyncio.Queue() if CONTROL else Queue()
    methods = (queue.get, queue.put) if CONTROL else (queue.get_async, queue.put_async)
    return differs(outcome(lambda: asyncio.run(read_all(*methods))), [0, 1, 2, 3, 4])


run(main)
