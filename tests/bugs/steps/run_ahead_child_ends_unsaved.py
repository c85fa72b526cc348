# Bug C3: fixed.
"""`multiprocessing` children connect with run_ahead=True, make 200 calls each and end normally. No fault. Their last
calls are lost, since such a child runs no `atexit` handler. Only a driver that dies may lose any."""

from tools.outcomes import *

import multiprocessing


@ray.remote
class Counter:
    def __init__(self):
        self.count = 0

    def add(self):
        self.count += 1

    def read(self):
        return self.count


def produce(address):
    ray.init(address=address, namespace="shop", run_ahead=not CONTROL)
    counter = ray.get_actor("counter")
    for _ in range(200):
        counter.add.remote()


def main():
    address = up(3, 2)
    ray.init(address=address, namespace="shop")
    counter = Counter.options(name="counter").remote()
    for _ in range(5):
        child = multiprocessing.get_context("fork").Process(target=produce, args=(address,))
        child.start()
        child.join(60)
        assert child.exitcode == 0
    time.sleep(3)
    return differs(get(counter.read.remote()), 1000)


run(main)
