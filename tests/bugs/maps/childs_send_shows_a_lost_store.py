# Bug R3201: fixed.
"""A task stores a new UUID in memory that it shares with its child, which sends it to a server. Its node dies.
Right: the server hears only that key, whether the child has inherited the memory or mapped it by name, and however it
sends."""

import ctypes
import multiprocessing
import os
import socket
import threading
import uuid
from multiprocessing import shared_memory

from harness import *

WAYS = {
    "send": lambda connection, line: connection.sendall(line),
    "write": lambda connection, line: os.write(connection.fileno(), line),
    "sendmsg": lambda connection, line: connection.sendmsg([line]),
}


@ray.remote(num_cpus=0)
def order(port, way):
    is_named = way == "write"
    names, to_child = multiprocessing.Pipe(duplex=False)
    inherited = None if is_named else multiprocessing.RawArray("B", 32)

    def send():
        named = is_named and shared_memory.SharedMemory(names.recv())
        shared = named.buf if named else inherited
        with socket.create_connection(("127.0.0.1", port)) as connection:
            while not shared[31]:
                time.sleep(0.05)
            WAYS[way](connection, way.encode() + b" " + bytes(shared[:32]) + b"\n")
            connection.recv(1)

    (child := multiprocessing.Process(target=send)).start()
    if named := is_named and shared_memory.SharedMemory(create=True, size=32):
        to_child.send(named.name)
    time.sleep(1)
    (named.buf if named else inherited)[:32] = key = uuid.uuid4().hex.encode()
    ctypes.CDLL(None).sleep(5)
    child.join()
    named and named.unlink()
    return f"{way} {key.decode()}\n"


def main():
    start()
    listener, heard, is_over = socket.create_server(("127.0.0.1", 0)), set(), threading.Event()

    def serve(connection):
        with connection:
            heard.add(connection.makefile().readline())
            is_over.wait()

    def accept():
        while connection := listener.accept()[0]:
            threading.Thread(target=serve, args=(connection,), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    done = [order.remote(listener.getsockname()[1], way) for way in WAYS]
    node = node_of("tasks", "order")
    assert until(lambda: len(heard) == len(WAYS))
    kill(node)
    is_over.set()
    keys = sorted(get(done))
    return differs(sorted(heard - {""}), keys)


run(main)
