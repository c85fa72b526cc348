# Bug G2: fixed.
"""A script that waits in `Queue.get` is killed. An item that is put five seconds later is given to it, and is lost.
The next reader should get that item."""

from tools.placement import *
from upwell.util.queue import Queue

CONSUMER = """
    import sys
    import upwell as ray

    ray.init(address=sys.argv[1], namespace="shop")
    orders = ray.get(ray.get_actor("directory").orders.remote())
    print("waiting", flush=True)
    if "--control" not in sys.argv:
        orders.get()
"""


@ray.remote
class Directory:
    def __init__(self, orders):
        self._orders = orders

    def orders(self):
        return self._orders


def main():
    address = up(3)
    ray.init(address=address, namespace="shop")
    orders = Queue()
    directory = Directory.options(name="directory").remote(orders)
    consumer = driver(CONSUMER, address, *sys.argv[1:])
    consumer.stdout.readline()
    time.sleep(1)
    consumer.kill()
    time.sleep(5)
    orders.put_nowait_batch([1, 2, 3])
    time.sleep(1)
    return differs(outcome(lambda: orders.get_nowait_batch(orders.qsize())), [1, 2, 3])


run(main)
