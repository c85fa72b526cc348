# Bug R71: fixed.
"""A task's own loop polls for items that come in a way that is not recorded, with a timeout. In its replay they come
sooner. A wait that had timed out takes one, and is told that it has timed out again. The task should get them all."""

import asyncio

from tools.tallies import *

IS_LATER = f"{DIR}/later"


async def drain(is_first_run):
    async def take():
        while not waiting:
            await asyncio.sleep(0.002)
        return waiting.pop(0)

    waiting, items = [], []
    for attempt in range(5):
        if attempt == (2 if is_first_run else 0):
            waiting += "abc"
        try:
            items.append(await asyncio.wait_for(take(), 0.05))
        except asyncio.TimeoutError:
            pass
    return items


@ray.remote
def collect():
    with ray.unrecorded():
        is_first_run = not os.path.exists(IS_LATER)
        Path(IS_LATER).touch()
    items = asyncio.run(drain(is_first_run))
    ray.put("saves its inputs")
    if is_first_run and not CONTROL:
        time.sleep(60)
    return items


def main():
    start()
    ref = collect.remote()
    node = node_of("tasks", "collect")
    wait_until(lambda: os.path.exists(IS_LATER))
    time.sleep(1)
    kill(node)
    return differs(answer(ref, 5), ["a", "b", "c"])


run(main)
