# Bug R3201: fixed.
"""A task sends a key that native code has drawn, by a socket that it never closes. Its node dies at once. Python's
warning had the socket pass for one that listens. Right: the server has only the key that is returned."""

import ctypes
import socket
import threading

from harness import *


@ray.remote
def order(address):
    time.sleep(2)
    ctypes.CDLL(None).getrandom(drawn := ctypes.create_string_buffer(8), 8, 0)
    socket.socket(type=socket.SOCK_DGRAM).sendto(drawn.raw, address)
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
