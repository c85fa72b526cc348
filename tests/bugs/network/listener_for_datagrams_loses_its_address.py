# Bug K70: fixed.
"""An async actor listens for datagrams, and comes back in an image while another process has its address. That is free
again a moment later, but the actor hears nothing more. It should."""

import asyncio
import contextlib
import socket

from harness import *
from tools.checkpoints import *

ADDRESS = "127.0.0.1", 2122


@ray.remote
class Listener(asyncio.DatagramProtocol):
    size, last, endpoint = 0, None, None

    def datagram_received(self, data, _address):
        self.size, self.last = self.size + len(data), data[:4]

    async def tell(self):
        make = asyncio.get_running_loop().create_datagram_endpoint
        self.endpoint = self.endpoint or await make(lambda: self, local_addr=ADDRESS)
        time.sleep(0.002)
        return self.size, self.last


def is_taken_by(sock):
    with contextlib.suppress(OSError):
        return not sock.bind(ADDRESS)


def main():
    os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "0.5"
    start()
    listener, sender = Listener.remote(), socket.socket(type=socket.SOCK_DGRAM)
    while get(listener.tell.remote())[0] < 18 << 20:
        sender.sendto(bytes(60_000), ADDRESS)
    assert until(lambda: get(listener.tell.remote()) and row_of("Listener")["restores_from"] == "snapshot", 20)
    lose("Listener")
    with socket.socket(type=socket.SOCK_DGRAM) as rival:
        assert CONTROL or until(lambda: is_taken_by(rival))
        get(listener.tell.remote())
    until(lambda: sender.sendto(b"news", ADDRESS) and get(listener.tell.remote())[1] == b"news", 2)
    return differs(get(listener.tell.remote())[1], b"news")


run(main)
