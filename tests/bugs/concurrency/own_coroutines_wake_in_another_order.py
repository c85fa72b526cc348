# Bug R22: open, now and then.
# Symptom: "got ['GetTimeoutError"
# Symptom: "got ['ConnectTimeout"
# Symptom: "got ['ReadError"
# It needs spare cores.
"""An actor's call runs coroutines in a loop of its own, and replies with the order in which they woke. After a node
kill they wake in another, and the actor is dead for good. It should go on, and so should one with several such calls
under way."""

import asyncio
import http.server
import random
import threading
import zlib

import aiohttp
import httpx
from tools.tallies import *

ADDRESS = "127.0.0.1", 2121
URL = "http://{}:{}/".format(*ADDRESS)


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        time.sleep(random.random() / 200)
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


async def draw():
    await asyncio.sleep(random.random() / 500)
    return random.random()


async def race():
    async def run_laps(number):
        laps = (
            draw,
            lambda: asyncio.wait_for(draw(), 0.001),
            lambda: asyncio.to_thread(time.sleep, 0.001),
            lambda: ray.put(number),
            lambda: client.get(URL),
            lambda: session.get(URL),
            run_command,
        )
        for lap in laps:
            try:
                value = await lap()
                order.append(value if type(value) is float else number)
            except asyncio.TimeoutError:
                order.append(-number)

    async def run_command():
        await (await asyncio.create_subprocess_exec("true")).wait()

    async def tick():
        while True:
            await asyncio.sleep(0.001)
            order.append(None)

    order, ticker = [], asyncio.create_task(tick())
    async with httpx.AsyncClient(verify=False) as client, aiohttp.ClientSession() as session:
        for runner in asyncio.as_completed([run_laps(number) for number in range(4)]):
            await runner
    ticker.cancel()
    return zlib.crc32(repr(order).encode())


@ray.remote(num_cpus=0)
class Judge:
    def watch(self):
        return asyncio.run(race())


def main():
    threading.Thread(target=http.server.ThreadingHTTPServer(ADDRESS, Handler).serve_forever, daemon=True).start()
    start()
    here = ray.util.scheduling_strategies.NodeAffinitySchedulingStrategy(ray.nodes()[-1]["NodeID"], soft=True)
    judges = [Judge.options(max_concurrency=count, scheduling_strategy=here).remote() for count in (1, 3)]
    watches = [judge.watch.remote() for _ in range(6) for judge in judges]
    get(watches[:6])
    kill(node_of("actors", "Judge"))
    errors = [it for watch in watches if type(it := answer(watch, 20)) is not int]
    assert all(error.startswith(("GetTimeoutError", "ConnectTimeout", "ReadError")) for error in errors), errors
    return differs(errors, [])


run(main)
