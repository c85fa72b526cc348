# Bug L70: fixed.
"""A threaded actor's calls map jobs over an executor, and each job does `asyncio.run`. After a node kill the
executor's threads were given their turns early, and nine replays in ten hung. It should come back."""

import asyncio
import random
from concurrent.futures import ThreadPoolExecutor

from tools.tallies import *


async def fetch(number):
    await asyncio.sleep(random.random() / 200)
    return await asyncio.to_thread(int, number)


@ray.remote(max_concurrency=2, checkpoint="pickle")
class Crawler:
    def __upwell_save__(self):
        raise NotImplementedError

    def __upwell_restore__(self, _state):
        pass

    def crawl(self):
        with ThreadPoolExecutor(4) as executor:
            return sum(executor.map(lambda number: asyncio.run(fetch(number)), range(20)))


def main():
    start()
    crawler = Crawler.remote()
    get([crawler.crawl.remote() for _ in range(16)])
    kill(node_of("actors", "Crawler"))
    return differs(answer(crawler.crawl.remote(), 30), 190)


run(main)
