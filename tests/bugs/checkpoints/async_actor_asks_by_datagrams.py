# Bug K13: open.
"""An async actor asks a server for tickets by datagrams, which are not recorded. Its replay asks again, and is given
others. It should come back with its three tickets."""

import asyncio
import itertools
import socket
import threading

from harness import *
from _tools import *

ADDRESS = "127.0.0.1", 2121


@ray.remote
class Buyer:
    def __init__(self):
        self.tickets = []

    async def buy(self):
        with socket.socket(type=socket.SOCK_DGRAM) as link:
            link.setblocking(False)
            link.sendto(b"buy", ADDRESS)
            self.tickets.append(int(await asyncio.get_running_loop().sock_recv(link, 9)))
        return self.tickets


def serve(server):
    for number in itertools.count():
        server.sendto(b"%d" % number, server.recvfrom(9)[1])


def main():
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(ADDRESS)
    threading.Thread(target=serve, args=(server,), daemon=True).start()
    start()
    buyer = Buyer.remote()
    for _ in range(3):
        get(buyer.buy.remote())
    lose("Buyer")
    return differs(answer(buyer.buy.remote()), [0, 1, 2, 3])


run(main)
