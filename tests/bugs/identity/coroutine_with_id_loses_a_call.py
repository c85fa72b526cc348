# Bug R1302: fixed.
"""A task's coroutine uses id(), and dies between two calls to an actor. One was applied twice, and the next never.
Right: each once."""

import asyncio

from tools.moves import *


@ray.remote
class Ledger:
    def __init__(self):
        self.rows = []

    def add(self, *rows):
        self.rows += rows
        return self.rows


@ray.remote
def feed(ledger):
    async def everything():
        seen = {}
        for item in [[0], [1], [2], [3]]:
            seen[id(item)] = item
            await ledger.add.remote(item[0])
            await asyncio.sleep(3)

    asyncio.run(everything())


def main():
    machines()
    done = feed.options(**on(2)).remote(ledger := Ledger.options(**on(1)).remote())
    until(lambda: get(ledger.add.remote()))
    time.sleep(1)
    kill_machine(2)
    get(done)
    print("the ledger has", rows := get(ledger.add.remote()))
    return rows != [0, 1, 2, 3]


run(main)
