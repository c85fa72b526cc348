# Bug R3201: fixed.
"""A task sends a datagram with a key that native code has drawn. Its node dies at once. The server was sent another.
Right: it has only the one that is returned."""

import ctypes
import socket
import threading

from harness import *


@ray.remote
def order(address):
    time.sleep(2)
    ctypes.CDLL(None).getrandom(drawn := ctypes.create_string_buffer(8), 8, 0)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.sendto(drawn.raw, address)
    time.sleep(3)
    return drawn.raw


def main():
    start()
    server, keys = socket.socket(type=socket.SOCK_DGRAM), []
    server.bind(("127.0.0.1", 0))
    threading.Thread(target=lambda: [keys.append(it) for it in iter(lambda: server.recv(8), b"")], daemon=True).start()
    done = order.remote(server.getsockname())
    node = node_of("tasks", "order")
    assert until(lambda: keys)
    kill(node)
    key = get(done)
    return differs([sent == key for sent in dict.fromkeys(keys)], [True])


run(main)
