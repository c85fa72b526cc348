# Bug R511: open.
# Symptom: "got [-1], expected"
"""An actor's thread waits in C, by an `epoll_wait` with a timeout, and does not try again if that is interrupted.
The cut that goes with a reply interrupts it. It should time out."""

import ctypes
import threading

from harness import *


@ray.remote(max_concurrency=2)
class Waiter:
    def __init__(self):
        self.results, libc = [], ctypes.CDLL(None)
        arguments = libc.epoll_create1(0), ctypes.create_string_buffer(16), 1, 3000
        threading.Thread(target=lambda: self.results.append(libc.epoll_wait(*arguments))).start()

    def tell(self):
        return self.results


def main():
    start(1)
    waiter = Waiter.remote()
    until(lambda: get(waiter.tell.remote()))
    return differs(get(waiter.tell.remote()), [0])


run(main)
