# Bug R3201: fixed.
"""A task sends a datagram with a nonce that native code has drawn, and its node dies while it waits for the answer. A
snapshot would wait for good. Right: it asks again, and is answered."""

import ctypes
import socket
import threading

from harness import *


@ray.remote
def ask(address):
    ctypes.CDLL(None).getrandom(nonce := ctypes.create_string_buffer(8), 8, 0)
    with socket.socket(type=socket.SOCK_DGRAM) as asker:
        asker.sendto(nonce.raw, address)
        return asker.recv(8) == nonce.raw


def main():
    start()
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 0))
    done = ask.remote(server.getsockname())
    first = server.recvfrom(8)
    time.sleep(1)
    kill(node_of("tasks", "ask"))
    threading.Thread(target=lambda: server.sendto(*(first if CONTROL else server.recvfrom(8))), daemon=True).start()
    return differs(get(done), True)


run(main)
