# Bug F4651: fixed.
"""A task enters what it has read under `unrecorded` in a map, while it has a connection open, and its worker dies. Its
output snapshots were kept in reserve for the connection's sake. So it was replayed, and returned values that the map
lacked. Right: the map has what the task returns."""

import mmap
import socket

from harness import *
from tools.large_maps import stall, strike
from tools.pauses import differs, folder, outcome


@ray.remote
def enter(path, address):
    with open(path, "r+b") as file:
        book = np.frombuffer(mmap.mmap(file.fileno(), 0), np.int64)
    values = []
    with socket.create_connection(address):
        for _ in range(3):
            with ray.unrecorded():
                values.append(time.time_ns())
            book[0] += 1
            book[book[0]] = values[-1]
            ray.get(ray.put(0))
        stall(book)
    return values


def main():
    start()
    book = np.memmap(folder("maps") / "book", np.int64, "w+", shape=512)
    with socket.create_server(("127.0.0.1", 0)) as server:
        done = enter.remote(book.filename, server.getsockname())
        strike(book, lambda book: book[3] and not time.sleep(0.5))
        values = outcome(done)
    return differs("the entries", book[1 : book[0] + 1].tolist(), values)


run(main)
