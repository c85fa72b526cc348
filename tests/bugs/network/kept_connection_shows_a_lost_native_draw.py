# Bug R3201: fixed.
"""A task connects a Python socket, and sends a key that native code has drawn. Its node dies two seconds later. The
server is sent a second, different key, which the task returns. Right: the server has only the key that is returned.
A connection on which nothing is sent has no key."""

import ctypes
import socket
import threading

from harness import *


@ray.remote
def order(port):
    with socket.create_connection(("127.0.0.1", port)) as connection:
        drawn = ctypes.create_string_buffer(8)
        ctypes.CDLL(None).getrandom(drawn, 8, 0)
        key = drawn.raw.hex()
        connection.sendall(f"{key}\n".encode())
        time.sleep(5)
    return key


def main():
    start()
    listener, keys = socket.create_server(("127.0.0.1", 0)), []

    def serve():
        while True:
            keys.append(listener.accept()[0].makefile().readline().strip())

    threading.Thread(target=serve, daemon=True).start()
    done = order.remote(listener.getsockname()[1])
    assert any(keys or time.sleep(0.05) for _ in range(600))
    node = node_of("tasks", "order")
    time.sleep(2)
    kill(node)
    key = get(done)
    return differs([sent == key for sent in dict.fromkeys(keys) if sent], [True])


run(main)
