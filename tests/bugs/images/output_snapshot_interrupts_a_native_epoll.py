# Bug R511: fixed.
"""An actor's threads wait in C with timeouts, by `epoll_wait`, on sockets and for a signal, and do not try again if
that is interrupted. The output snapshot that goes with a reply interrupts them. Each should end as it would have."""

import ctypes
import errno
import socket
import struct
import threading

from harness import *

WAIT_S = 2


@ray.remote(max_concurrency=2)
class Waiter:
    has_answered = False

    def begin(self):
        def run(name, function, *arguments):
            began = time.monotonic()
            result = function(*arguments)
            self.results[name] = -ctypes.get_errno() if result < 0 else result, time.monotonic() - began > WAIT_S - 0.1

        def receive(timeout_s):
            self.pairs.append(pair := socket.socketpair())
            pair[0].setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("qq", timeout_s, 0))
            return libc.recv, pair[0].fileno(), ctypes.create_string_buffer(16), 16, 0

        self.results, self.pairs, libc = {}, [], ctypes.CDLL(None, use_errno=True)
        waits = {
            "epoll": (libc.epoll_wait, libc.epoll_create1(0), ctypes.create_string_buffer(16), 1, WAIT_S * 1000),
            "signal": (libc.sigtimedwait, bytes(128), None, struct.pack("qq", WAIT_S, 0)),
            "silence": receive(WAIT_S),
            "answer": receive(200),
        }
        for name, call in waits.items():
            threading.Thread(target=run, args=(name, *call)).start()

    def tell(self):
        if len(self.results) == 3 and not self.has_answered:
            self.has_answered = self.pairs[1][1].send(b"!")
        return dict(self.results)


def main():
    start(1)
    (waiter := Waiter.remote()).begin.remote()
    until(lambda: len(get(waiter.tell.remote())) == 4)
    results, timed_out = get(waiter.tell.remote()), (-errno.EAGAIN, True)
    answered, _ = results.pop("answer")
    return differs((answered, results), (1, {"epoll": (0, True), "signal": timed_out, "silence": timed_out}))


run(main)
