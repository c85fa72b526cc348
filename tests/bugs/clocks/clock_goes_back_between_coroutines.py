# Bug R6: fixed.
"""Coroutines of one task, and then its threads, stamp events by the monotonic clock. With no fault, an event had an
earlier stamp than the one before it, since each reader's clock was estimated apart."""

import asyncio
import itertools
import threading

from tools.tallies import *


@ray.remote
def steps_back():
    stamps, lock = [], threading.Lock()

    async def stamp_in_turn():
        for _ in range(2000):
            stamps.append(time.monotonic_ns())
            await asyncio.sleep(0)

    async def gather():
        await asyncio.gather(*(stamp_in_turn() for _ in range(3)))

    def stamp_under_lock():
        for _ in range(2000):
            with lock:
                stamps.append(time.monotonic_ns())
            time.sleep(0)

    asyncio.run(gather())
    threads = [threading.Thread(target=stamp_under_lock) for _ in range(3)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return sum(later < earlier for earlier, later in itertools.pairwise(stamps))


def main():
    start(1)
    return differs(answer(steps_back.remote()), 0)


run(main)
