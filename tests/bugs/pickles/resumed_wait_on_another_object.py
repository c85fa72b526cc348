# Bug K6: fixed.
"""A task awaits `self.round.wait()`, and `self.round` is then replaced. A recovered task evaluates its line again,
and so waits for the new round's event. It should wake when its own is set."""

import asyncio

from harness import *
from tools.checkpoints import *


@ray.remote
class Rounds:
    def __init__(self):
        self.round, self.closing, self.paid = asyncio.Event(), None, []

    async def pay_at_end_of_round(self, player):
        await self.round.wait()
        self.paid.append(player)

    async def join(self, player):
        self.waiter = asyncio.create_task(self.pay_at_end_of_round(player))
        await asyncio.sleep(0.1)

    async def open_next(self):
        self.closing, self.round = self.round, asyncio.Event()

    async def close_last(self):
        self.closing.set()
        await asyncio.sleep(0.5)
        return self.paid

    async def work(self):
        return sum(range(3_000_000))


def main():
    start()
    rounds = Rounds.remote()
    get(rounds.join.remote("first"))
    get(rounds.open_next.remote())
    keep_busy(rounds)
    lose("Rounds")
    return differs(answer(rounds.close_last.remote()), ["first"])


run(main)
