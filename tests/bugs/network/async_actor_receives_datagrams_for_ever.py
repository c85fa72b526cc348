# Bug K70: fixed.
"""An async actor receives datagrams for as long as it lives. They were recorded, and it had no image, so with no
failure it filled the disks. It should have one, and after a node kill ask and listen on the same endpoints."""

import asyncio
import socket
import threading

from harness import *
from tools.checkpoints import *

SERVER, OWN, PIECE = ("127.0.0.1", 2121), ("127.0.0.1", 2122), bytes(60_000)


@ray.remote
class Reader(asyncio.DatagramProtocol):
    def __init__(self):
        self.pieces, self.inbox, self.client = 0, asyncio.Queue(), None

    def datagram_received(self, data, _address):
        self.inbox.put_nowait(data)

    async def work(self):
        if not self.client:
            make = asyncio.get_running_loop().create_datagram_endpoint
            self.client, _ = await make(lambda: self, remote_addr=SERVER)
            self.listener, _ = await make(lambda: self, local_addr=OWN, allow_broadcast=True)
        for _ in range(10):
            self.client.sendto(b"!")
            self.pieces += [await self.inbox.get(), await self.inbox.get()].count(PIECE)
        return self.pieces, self.listener.get_extra_info("socket").getsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST)

    async def rest(self):
        time.sleep(0.1)


def serve(server):
    while True:
        for address in server.recvfrom(1)[1], OWN:
            server.sendto(PIECE, address)


def main():
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(SERVER)
    threading.Thread(target=serve, args=(server,), daemon=True).start()
    os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "0.5"
    start()
    reader = Reader.remote()
    for _ in range(15):
        get(reader.work.remote())
    has_image = until(lambda: get(reader.rest.remote()) or row_of("Reader")["restores_from"] == "snapshot", 20)
    before = get(reader.work.remote())
    lose("Reader")
    return differs((has_image, before, answer(reader.work.remote())), (True, (320, 1), (340, 1)))


run(main)
