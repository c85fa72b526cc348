# Bug R75: fixed.
"""In one turn of an async actor's loop a call draws and waits, and then another draws and answers. Its node dies.
Right: the actor comes back with the number that it gave."""

from harness import *

import asyncio
import random


@ray.remote
class Model:
    def __init__(self):
        self.asked, self.never, self.given = asyncio.Event(), asyncio.Event(), []

    async def ask(self):
        random.random()
        self.asked.set()
        await self.never.wait()

    async def answer(self):
        await self.asked.wait()
        self.given.append(random.random())
        return self.given[-1]

    async def read(self):
        return self.given


def main():
    start()
    model = Model.remote()
    get(model.read.remote())
    node, answer = node_of("actors", "Model"), model.answer.remote()
    time.sleep(0.5)
    asking = model.ask.remote()  # noqa: F841
    given = get(answer)
    kill(node)
    return differs(get(model.read.remote()), [given])


run(main)
