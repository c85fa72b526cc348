# Bug K51: open.
"""An async actor's replay goes another way, and a call that was cancelled late is cancelled at once. Two calls that had
come one after the other beside it then run side by side. They should keep their order."""

import asyncio
import itertools
import socket
import threading

from harness import *
from _tools import *

ADDRESS = "127.0.0.1", 2121


@ray.remote
class Meter:
    def __init__(self):
        self.readings = []

    async def read(self, number):
        with socket.socket(type=socket.SOCK_DGRAM) as link:
            link.setblocking(False)
            link.sendto(b"%d" % number, ADDRESS)
            while (reply := await asyncio.get_running_loop().sock_recv(link, 9)) == b"wait":
                pass
        self.readings.append(int(reply))

    async def wait(self):
        await asyncio.Event().wait()

    async def tell(self):
        return self.readings


def serve(server):
    def reply(count, number, client):
        for _ in range(20 if count >= 2 and number == b"0" else 0):  # From then on, the first is slow.
            time.sleep(0.1)
            server.sendto(b"wait", client)
        time.sleep(0.2)
        server.sendto(number, client)

    for count in itertools.count():
        threading.Thread(target=reply, args=(count, *server.recvfrom(9)), daemon=True).start()


def main():
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(ADDRESS)
    threading.Thread(target=serve, args=(server,), daemon=True).start()
    start()
    meter = Meter.remote()
    waiting = meter.wait.remote()
    for number in range(2):
        get(meter.read.remote(number))
    ray.cancel(waiting)
    ray.wait([waiting])
    lose("Meter")
    return differs(answer(meter.tell.remote(), 20), [0, 1])


run(main)
