# Bug R110: fixed.
"""In the last turn of an async actor's loop a call draws and waits, and then a task of its own draws and sends its
number on. The replay gave the first a new seed, the second made another call, and the actor was dead for good."""

from harness import *

import asyncio
import random


@ray.remote
class Ledger:
    def __init__(self):
        self.rows = []

    def add(self, *rows):
        self.rows += rows
        return self.rows


@ray.remote
class Model:
    def __init__(self):
        self.is_due = asyncio.Event()

    async def ask(self):
        await self.is_due.wait()
        random.random()
        await asyncio.Event().wait()

    async def begin(self, ledger):
        self.report = asyncio.ensure_future(self.send(ledger))
        asyncio.get_running_loop().call_later(0.1, self.is_due.set)

    async def send(self, ledger):
        await self.is_due.wait()
        ledger.add.remote(number := random.random())
        return number

    async def read(self):
        return await self.report


def main():
    start()
    ledger = Ledger.remote()
    model = Model.remote()
    asking = model.ask.remote()  # noqa: F841
    model.begin.remote(ledger)
    until(lambda: get(ledger.add.remote()))
    ray.kill(model, no_restart=False)
    return differs([get(model.read.remote())], get(ledger.add.remote()))


run(main)
