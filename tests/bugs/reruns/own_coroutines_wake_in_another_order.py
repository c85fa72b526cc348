# Bug R22: open, now and then.
"""An actor's call runs coroutines in a loop of its own, and replies with the order in which they woke. After a node
kill they wake in another, and the actor is dead for good. It should go on."""

import asyncio
import random

from _tools import *


async def race():
    async def run_laps(number):
        for _ in range(5):
            await asyncio.sleep(random.random() / 500)
            order.append(number)

    order = []
    await asyncio.gather(*map(run_laps, range(10)))
    return order


@ray.remote
class Judge:
    def watch(self):
        return asyncio.run(race())


def main():
    start()
    judge = Judge.remote()
    get([judge.watch.remote() for _ in range(10)])
    kill(node_of("actors", "Judge"))
    return differs(type(answer(judge.watch.remote(), 15)), list)


run(main)
