# Bug R3201: fixed.
"""A task connects a Python socket, then draws a UUID and sends it. Its node dies two seconds later. The server is sent
a second, different UUID, which the task returns. The warning says only that the connection may take effect twice, so a
server that drops repeats by their keys acts twice. Right: the same key again. It is the same if the key is drawn before
`connect`.
"""

import socket
import threading
import uuid

from harness import *


@ray.remote
def order(port):
    with socket.create_connection(("127.0.0.1", port)) as connection:
        key = uuid.uuid4().hex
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
    print("the task returns", key := get(done), "and the server has", keys)
    return set(keys) != {key}


run(main)
