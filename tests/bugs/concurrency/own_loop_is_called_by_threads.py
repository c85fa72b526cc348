# Bug R22: fixed.
"""A threaded actor's call runs a loop, to which threads hand their results by `call_soon_threadsafe`, and then by
`run_coroutine_threadsafe`. It replies with their order. After a node kill they came in another, and the actor was dead
for good. It should go on."""

import asyncio

from tools.tallies import *


async def race():
    async def finish(number):
        order.append(-number)

    def run_laps(number):
        for _ in range(20):
            time.sleep(0.0005)
            loop.call_soon_threadsafe(order.append, number)
        asyncio.run_coroutine_threadsafe(finish(number), loop).result()

    order, loop = [], asyncio.get_running_loop()
    await asyncio.gather(*(asyncio.to_thread(run_laps, number) for number in range(4)))
    return order


@ray.remote(max_concurrency=2)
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
