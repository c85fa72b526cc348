# Bug R4: fixed.
"""A task runs 2,000 coroutines, which each draw five random 64-bit IDs. With no fault, thousands of the IDs are the
same. All 10,000 should differ."""

from tools.tallies import *

import asyncio
import random


async def session():
    ids = []
    for _ in range(5):
        ids.append(random.getrandbits(64))
        await asyncio.sleep(random.uniform(0, 0.5))
    return ids


def distinct_ids():
    async def everyone():
        return await asyncio.gather(*(session() for _ in range(2000)))

    return len({each for ids in asyncio.run(everyone()) for each in ids})


def main():
    start(1)
    return differs(distinct_ids() if CONTROL else answer(ray.remote(distinct_ids).remote()), 10_000)


run(main)
