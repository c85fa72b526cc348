# Bug K13: fixed.
"""An async actor asks a server for something on a stream. Its replay asked again, and it was
dead for good. It should come back with its three tickets."""

import asyncio
import itertools
import socketserver
import threading

from harness import *
from tools.checkpoints import *


@ray.remote
class Buyer:
    def __init__(self, address):
        self.address, self.tickets = address, []

    async def buy(self):
        reader, writer = await asyncio.open_connection(*self.address)
        self.tickets.append(int(await reader.read()))
        writer.close()
        return self.tickets


def main():
    numbers = itertools.count()
    server = socketserver.TCPServer(("127.0.0.1", 0), lambda client, *_: client.sendall(b"%d" % next(numbers)))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    start()
    buyer = Buyer.remote(server.server_address)
    for _ in range(3):
        get(buyer.buy.remote())
    lose("Buyer")
    return differs(answer(buyer.buy.remote()), [0, 1, 2, 3])


run(main)
