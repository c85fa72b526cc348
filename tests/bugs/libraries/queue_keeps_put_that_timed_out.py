# Bug C1109: fixed.
"""docs/libraries.md: `queue.Queue` "delivers each item once, through any failure".

A producer puts each item with `asyncio.wait_for(queue.put_async(item), ...)`, and tries again after a timeout. With
`asyncio.Queue` a put that times out has no effect, and `get_async` here gives its item back too. The queue's node
is killed. Each put that times out during the recovery takes effect all the same, so the item is delivered several
times. The control kills nothing."""

from tools.projects import *

import asyncio
import contextlib

from upwell.util.queue import Queue


async def put(queue, item):
    for _ in range(300):
        with contextlib.suppress(asyncio.TimeoutError):
            return await asyncio.wait_for(queue.put_async(item), 0.1)


def main():
    start(3, 1)
    queue = Queue(1000)
    queue.put("a")
    kill(node_of("actors", "Queue"))
    asyncio.run(put(queue, "b"))
    queue.put("c")
    return differs(queue.get_nowait_batch(queue.qsize()), ["a", "b", "c"])


run(main)
