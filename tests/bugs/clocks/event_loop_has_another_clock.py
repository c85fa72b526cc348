# Bug U3: fixed.
"""An actor gives each request two seconds, by `asyncio.timeout_at(time.monotonic() + 2)`. Its machine dies, and it
moves to one that has been up for a day longer. From then on every request times out at once. They should be answered
as before."""

import asyncio

from tools.hosts import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@ray.remote(checkpoint="pickle_every_call")
class Gateway:
    def fetch(self):
        async def request():
            async with asyncio.timeout_at(time.monotonic() + 2):
                await asyncio.sleep(0.05)

        try:
            asyncio.run(request())
        except TimeoutError:
            return "timed out"
        return "ok"


def main():
    day = 0 if CONTROL else 86_400
    hosts = [Host(1, older_s=day), Host(2, older_s=day), Host(3)]
    connect(form(hosts), hosts[0])
    (third,) = [node["NodeID"] for node in ray.nodes() if "m3" in node["Resources"]]
    gateway = Gateway.options(scheduling_strategy=NodeAffinitySchedulingStrategy(third, soft=True)).remote()
    assert get([gateway.fetch.remote() for _ in range(3)]) == ["ok"] * 3
    power_off(hosts[2])
    return differs(attempt(lambda: ray.get([gateway.fetch.remote() for _ in range(3)]), 30), ["ok"] * 3)


run(main)
