"""Calls a second of actors whose calls overlap, or that have threads of their own: `python -m benchmarks.overlap`."""

import asyncio
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import upwell

ROUNDS = 5


@upwell.remote
def nothing():
    pass


class Threaded:
    def __init__(self):
        self.lock, self.count, self.weights = threading.Lock(), 0, np.zeros(200_000)

    def count_up(self):
        with self.lock:
            self.count += 1

    def sleep(self):
        time.sleep(0.002)

    def compute(self, size):
        gradient = np.sin(np.full(size, 1.5))
        with self.lock:
            self.weights[:size] += gradient

    def call(self):
        upwell.get(nothing.remote())


class Async:
    async def count_up(self):
        pass

    async def sleep(self):
        await asyncio.sleep(0.002)

    async def call(self):
        await nothing.remote()

    async def to_thread(self):
        await asyncio.to_thread(int)


class Plain:
    def start_poller(self):
        threading.Thread(target=self.poll, daemon=True).start()

    def poll(self):
        while True:
            time.sleep(0.001)

    def count_up(self):
        pass

    def map(self):
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda size: np.sin(np.full(size, 1.5)).sum(), [200_000] * 16))


def rate(method, count, *args):
    def one_round():
        began = time.perf_counter()
        with upwell.batch():
            refs = [method.remote(*args) for _ in range(count)]
        upwell.get(refs)
        return count / (time.perf_counter() - began)

    return statistics.median(one_round() for _ in range(ROUNDS))


def main():
    upwell.init(num_cpus=4)
    threaded = upwell.remote(Threaded).options(max_concurrency=4, num_cpus=0).remote()
    looping, plain = (upwell.remote(cls).options(num_cpus=0).remote() for cls in (Async, Plain))
    plain.start_poller.remote()
    for name, *how in [
        ("threaded, empty", threaded.count_up, 5000),
        ("threaded, 2 ms sleep", threaded.sleep, 400),
        ("threaded, NumPy on 20,000", threaded.compute, 1000, 20_000),
        ("threaded, NumPy on 200,000", threaded.compute, 300, 200_000),
        ("threaded, one task", threaded.call, 1000),
        ("async, empty", looping.count_up, 5000),
        ("async, 2 ms sleep", looping.sleep, 5000),
        ("async, one task", looping.call, 2000),
        ("async, to_thread", looping.to_thread, 2000),
        ("plain beside a poller, empty", plain.count_up, 10_000),
        ("plain, NumPy in an executor", plain.map, 15),
    ]:
        print(f"{name:30} {rate(*how):8.0f}")


if __name__ == "__main__":
    main()
