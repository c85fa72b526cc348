# Bug K50: fixed.
"""With no failure, an async actor sets an option on a connection that has been reset, before its loop has heard of
that. It raises EBADF. It should succeed, as in plain Python."""

import asyncio
import socket
import struct
import threading

from harness import *
from tools.checkpoints import *

ADDRESS = "127.0.0.1", 2121


async def tune():
    _, writer = await asyncio.open_connection(*ADDRESS)
    link = writer.get_extra_info("socket")
    writer.write(b"!")
    time.sleep(1)  # Work that keeps the loop from hearing of the reset.
    try:
        return link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    except OSError as error:
        return repr(error)
    finally:
        writer.close()


@ray.remote
class Client:
    async def tune(self):
        return await tune()


def serve(server):
    while True:
        with server.accept()[0] as client:
            client.recv(1)
            client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            if CONTROL:
                client.recv(1)


def main():
    threading.Thread(target=serve, args=(socket.create_server(ADDRESS),), daemon=True).start()
    start()
    return differs(get(Client.remote().tune.remote()), asyncio.run(tune()))


run(main)
