# Bug R65: fixed.
"""An actor keeps an event loop in a thread, and its calls hand that coroutines and wait for their results. In a replay
they ended in another order, a call waited where it had not before, and the actor was dead for good. It should go on."""

import asyncio
import random
import threading

from tools.tallies import *


async def fetch(gateway, number):
    await asyncio.sleep(random.random() / 200)
    with gateway.lock:
        gateway.served += 1
    return number


@ray.remote
class Gateway:
    def __init__(self):
        self.loop, self.lock, self.served = asyncio.new_event_loop(), threading.Lock(), 0
        threading.Thread(target=self.spin, daemon=True).start()

    def spin(self):
        self.loop.run_forever()

    def ask(self):
        futures = [asyncio.run_coroutine_threadsafe(fetch(self, number), self.loop) for number in range(10)]
        return [future.result() for future in futures], self.served


def main():
    start()
    gateway = Gateway.remote()
    get([gateway.ask.remote() for _ in range(10)])
    kill(node_of("actors", "Gateway"))
    return differs(answer(gateway.ask.remote(), 20), (list(range(10)), 110))


run(main)
