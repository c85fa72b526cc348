# Bug K13: fixed.
"""An async actor runs a server, whose requests are not recorded. Its replay waited for them in vain, and the actor was
dead for good. It should come back with what it was sent."""

import asyncio
import socket

from harness import *
from tools.checkpoints import *

ADDRESS = "127.0.0.1", 2121


@ray.remote
class Collector:
    async def start(self):
        self.lines, self.server = [], await asyncio.start_server(self.serve, *ADDRESS)

    async def serve(self, reader, writer):
        while line := await reader.readline():
            self.lines.append(int(line))
            writer.write(b"!")
        writer.close()

    async def tell(self):
        return self.lines


def send(number):
    link = socket.create_connection(ADDRESS)
    link.sendall(b"%d\n" % number)
    link.recv(1)
    return link


def main():
    start()
    collector = Collector.remote()
    get(collector.start.remote())
    send(0).close()
    with send(1):
        lose("Collector")
        if isinstance(answer(collector.tell.remote()), list):
            send(2).close()
    return differs(answer(collector.tell.remote()), [0, 1, 2])


run(main)
