# Bug R282: open.
# Symptom: "ms a call"
"""An actor's thread runs a loop whose coroutine computes in small pieces. With no fault, its calls take about 20 ms
each. They took 3 before that loop's rounds were recorded."""

import asyncio
import threading

from tools.tallies import *


@ray.remote
class Server:
    def __init__(self):
        loop = asyncio.new_event_loop()
        threading.Thread(target=lambda: loop.run_forever(), daemon=True).start()
        self.job = asyncio.run_coroutine_threadsafe(grind(), loop)

    def ping(self):
        return 1


async def grind():
    while True:
        sum(range(3000))
        await asyncio.sleep(0.1 if CONTROL else 0)


def main():
    start(1, 4)
    server = Server.remote()
    get(server.ping.remote())
    began = time.monotonic()
    for _ in range(50):
        get(server.ping.remote())
    print(f"{(each_ms := (time.monotonic() - began) * 20):.1f} ms a call")
    return each_ms > 8


run(main)
