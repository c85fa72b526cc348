# Bug R3201: open.
# Symptom: "got 2, expected 1"
"""A task's child connects, and sends the time of day. Its node dies. The child is started again, and sends another.
Right: the same one again."""

import multiprocessing
import socket
import threading

from harness import *


@ray.remote
def order(port):
    def send():
        with socket.create_connection(("127.0.0.1", port)) as connection:
            time.sleep(0.5)
            connection.sendall(f"{time.time()}\n".encode())
            time.sleep(5)

    (child := multiprocessing.Process(target=send)).start()
    child.join()


def main():
    start()
    listener, times = socket.create_server(("127.0.0.1", 0)), set()

    def serve():
        while connection := listener.accept()[0]:
            times.add(connection.makefile().readline())

    threading.Thread(target=serve, daemon=True).start()
    done = order.remote(listener.getsockname()[1])
    node = node_of("tasks", "order")
    assert until(lambda: times)
    kill(node)
    get(done)
    return differs(len(times), 1)


run(main)
