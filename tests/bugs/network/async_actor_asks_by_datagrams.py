# Bug K13: fixed.
"""An async actor asks a server for tickets by datagrams, on bare sockets and by an endpoint. Its replay asked again,
and was given others. It should come back with its tickets, and get the answer that it was waiting for as it died."""

import asyncio
import itertools
import socket
import threading

from harness import *
from tools.checkpoints import *

ADDRESS = "127.0.0.1", 2121


@ray.remote
class Buyer(asyncio.DatagramProtocol):
    def __init__(self):
        self.tickets, self.answers, self.endpoint = [], asyncio.Queue(), None

    def datagram_received(self, data, _address):
        self.answers.put_nowait(data)

    async def buy(self):
        with socket.socket(type=socket.SOCK_DGRAM) as link:
            link.setblocking(False)
            link.sendto(b"buy", ADDRESS)
            self.tickets.append(int(await asyncio.get_running_loop().sock_recv(link, 9)))
        return self.tickets

    async def order(self, text):
        if not self.endpoint:
            loop = asyncio.get_running_loop()
            self.endpoint, _ = await loop.create_datagram_endpoint(lambda: self, remote_addr=ADDRESS)
        self.endpoint.sendto(text)
        self.tickets.append(int(await self.answers.get()))

    async def tell(self):
        return self.tickets


def serve(server, ignored):
    numbers = itertools.count()
    while True:
        text, client = server.recvfrom(9)
        if text == b"slowly" and not ignored and not CONTROL:
            ignored.append(text)
        else:
            server.sendto(b"%d" % next(numbers), client)


def main():
    server, ignored = socket.socket(type=socket.SOCK_DGRAM), []
    server.bind(ADDRESS)
    threading.Thread(target=serve, args=(server, ignored), daemon=True).start()
    start()
    buyer = Buyer.remote()
    for _ in range(2):
        get(buyer.buy.remote())
        get(buyer.order.remote(b"quickly"))
    last = buyer.order.remote(b"slowly")
    until(lambda: ignored or CONTROL)
    get(buyer.tell.remote())
    lose("Buyer")
    answer(last)
    return differs(answer(buyer.buy.remote()), list(range(6)))


run(main)
