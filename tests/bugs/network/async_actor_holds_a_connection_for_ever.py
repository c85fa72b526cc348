# Bug K50: fixed.
"""An async actor reads a feed on one connection, for as long as it lives. It had no image meanwhile, so its log grew
without end. It should have one, and after a node kill come back with its count and connect again."""

import asyncio
import contextlib
import socket
import threading

from harness import *
from tools.checkpoints import *

ADDRESS, PIECE = ("127.0.0.1", 2121), bytes(1 << 20)


@ray.remote
class Reader:
    def __init__(self):
        self.pieces = self.connections = 0

    async def work(self):
        try:
            self.writer.write(b"!")
            await self.reader.readexactly(len(PIECE))
        except (AttributeError, ConnectionResetError):
            self.reader, self.writer = await asyncio.open_connection(*ADDRESS)
            self.connections += 1
            return await self.work()
        self.pieces += 1
        return self.pieces, self.connections

    async def rest(self):
        time.sleep(0.1)


def serve(server):
    while True:
        with server.accept()[0] as client, contextlib.suppress(OSError):
            while client.recv(1):
                client.sendall(PIECE)


def main():
    threading.Thread(target=serve, args=(socket.create_server(ADDRESS),), daemon=True).start()
    os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "0.5"
    start()
    reader = Reader.remote()
    for _ in range(20):
        get(reader.work.remote())
    has_image = until(lambda: get(reader.rest.remote()) or row_of("Reader")["restores_from"] == "snapshot", 20)
    before = get(reader.work.remote())
    lose("Reader")
    return differs((has_image, before, answer(reader.work.remote())), (True, (21, 1), (22, 2)))


run(main)
