# Bug R7502: fixed.
"""WRONG, silent, with no fault: calls that were cancelled seconds before they began take effect, and raise
`TaskCancelledError`. An actor is in a call of 5 s. Five more are queued behind it, and are cancelled at once.
`cancel` returns over 3 s before the first could begin. Each raises `TaskCancelledError`, yet all are in the actor's
state. The actor is async, and its long call does not await, as when it runs a model. In the control the five wait for
`max_concurrency=1` instead, and none has any effect.
"""

import asyncio
import time

from harness import CONTROL, get, ray, run, start


@ray.remote(num_cpus=0, max_concurrency=1 if CONTROL else 1000)
class Async:
    rows = ()

    async def work(self):
        await asyncio.sleep(5) if CONTROL else time.sleep(5)

    async def add(self, number):
        self.rows += ((number, time.time()),)

    async def read(self):
        return self.rows


def outcome(ref):
    try:
        return get(ref)
    except ray.exceptions.TaskCancelledError:
        return "cancelled"


def shows(cls):
    actor = cls.remote()
    for _ in range(10):
        get(actor.read.remote())
    work = actor.work.remote()
    time.sleep(0.5)
    calls = [actor.add.remote(number) for number in range(5)]
    time.sleep(0.3)
    for call in calls:
        ray.cancel(call)
    cancelled_at = time.time()
    get(work)
    outcomes = set(map(outcome, calls))
    late = {number: round(at - cancelled_at, 1) for number, at in get(actor.read.remote())}
    print(f"{cls.__name__}: the calls gave {outcomes}. These took effect, so many seconds later: {late}")
    return any(seconds > 1 for seconds in late.values())


def main():
    start()
    return shows(Async)


run(main)
