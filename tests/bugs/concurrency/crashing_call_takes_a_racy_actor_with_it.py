# Bug R7506: fixed.
"""LOST. A threaded actor's replies rest on a race with its thread, so each comes with an output snapshot. One of those
finds another call on its way to a crash. That call should fail alone, but the actor died. With `--control` no call
replies meanwhile.
"""

import ctypes
import threading

from harness import *


@ray.remote(num_cpus=0)
class Book:
    rows = ()

    def add(self, row):
        self.rows += (row,)

    def read(self):
        return self.rows


@ray.remote(max_concurrency=2)
class Counter:
    def __init__(self, book):
        self.book, self.count, self.rows, self.is_crash_near = book, 0, (), False
        threading.Thread(target=self.spin, daemon=True).start()

    def spin(self):
        while True:
            self.count = ctypes.CDLL(None).clock() + hash(tuple(threading.enumerate()))
            time.sleep(0.01)

    def report(self):
        self.rows += (self.count,)
        ray.get(self.book.add.remote(self.rows[-1]))
        return self.rows

    def crash(self):
        self.is_crash_near = True
        time.sleep(3)
        os._exit(1)

    def is_near(self):
        return self.is_crash_near


def main():
    start()
    counter = Counter.remote(book := Book.remote())
    for _ in range(5):
        get(counter.report.remote())
    fatal = counter.crash.remote()
    if not CONTROL:
        until(lambda: get(counter.is_near.remote(), 100))
    ray.wait([fatal], timeout=150)
    try:
        return differs(get(counter.report.remote(), 60), get(book.read.remote()))
    except ray.exceptions.RayError as error:
        print(f"{type(error).__name__}: {error}")
        return True


run(main)
