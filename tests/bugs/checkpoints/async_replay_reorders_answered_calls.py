# Bug K51: fixed.
"""An async actor asks a server by datagrams, which are not recorded, so its replay goes another way. Calls that had
come one after another then ran side by side, and a new one overtook them all. They should keep their order."""

import asyncio
import itertools
import socket
import threading

from harness import *
from _tools import *


@ray.remote
class Meter:
    def __init__(self):
        self.readings, self.is_open = [], asyncio.Event()

    async def read(self, number):
        with socket.socket(type=socket.SOCK_DGRAM) as link:
            link.setblocking(False)
            link.sendto(b"%d" % number, ("127.0.0.1", 2121))
            while (reply := await asyncio.get_running_loop().sock_recv(link, 9)) == b"wait":
                pass
        self.readings.append(int(reply))

    async def wait(self):
        await self.is_open.wait()

    async def open(self):
        self.is_open.set()

    async def tell(self):
        return self.readings


def serve(server):
    def reply(count, number, client):
        for _ in range(3 * (3 - int(number)) if count >= 3 else 0):  # From then on, the earlier the slower.
            time.sleep(0.05)
            server.sendto(b"wait", client)
        time.sleep(0.05)
        server.sendto(number, client)

    for count in itertools.count():
        threading.Thread(target=reply, args=(count, *server.recvfrom(9)), daemon=True).start()


def main():
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 2121))
    threading.Thread(target=serve, args=(server,), daemon=True).start()
    start()
    meter = Meter.remote()
    waiting = meter.wait.remote()
    for number in range(3):
        get(meter.read.remote(number))
    get([meter.open.remote(), waiting])
    lose("Meter")
    return differs(answer(meter.tell.remote(), 20), [0, 1, 2])


run(main)
