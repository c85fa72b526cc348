# Bug R1302: fixed.
"""A task's coroutine uses id(), and awaits three calls to an actor. Its node dies after the last has been answered. The
actor applied that twice. Right: each once."""

import asyncio

from tools.submitting import *


@ray.remote(num_cpus=0)
class Account:
    total = 0

    def add(self, amount):
        self.total += amount
        return self.total


@ray.remote
def pay(account):
    async def everything():
        seen = {}
        for item in [{"amount": 1}, {"amount": 10}, {"amount": 100}]:
            seen[id(item)] = item
            await account.add.remote(item["amount"])
        await asyncio.sleep(6)

    asyncio.run(everything())


def main():
    start()
    done = pay.options(scheduling_strategy=(place := elsewhere())).remote(account := Account.remote())
    until(lambda: get(account.add.remote(0)) == 111)
    time.sleep(1)
    kill(place.node_id)
    try:
        get(done)
    except ray.exceptions.RayError as error:
        print(str(error)[-300:])
        return True
    print("the total is", total := get(account.add.remote(0)))
    return total != 111


run(main)
