# Bug K4: fixed.
"""An installed library numbers its orders from a counter in a closure. After a recovery it begins at 1 again. No
number should be given twice."""

from harness import *
from tools.checkpoints import *

module(
    "order_ids",
    """
    def _sequence():
        last = 0

        def following():
            nonlocal last
            last += 1
            return last

        return following


    next_id = _sequence()
""",
)


@ray.remote
class Shop:
    def order(self):
        import order_ids

        return order_ids.next_id()

    def work(self):
        return sum(range(3_000_000))


def main():
    start()
    shop = Shop.remote()
    get([shop.order.remote() for _ in range(10)])
    keep_busy(shop)
    lose("Shop")
    return differs(answer(shop.order.remote()), 11)


run(main)
