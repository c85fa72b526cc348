# Bug R70: fixed.
"""With no failure, a task's own loop has 30,000 coroutines whose sleeps end together. Each wake-up looked through the
whole queue, so a second's work took minutes. It should take seconds."""

import asyncio

from tools.tallies import *


@ray.remote
def crawl(count):
    async def gather():
        pages = asyncio.gather(*(asyncio.sleep(1, number) for number in range(count)))
        await asyncio.sleep(0)
        time.sleep(1)
        return await pages

    return len(asyncio.run(gather()))


def main():
    start()
    return differs(answer(crawl.remote(30_000), 30), 30_000)


run(main)
