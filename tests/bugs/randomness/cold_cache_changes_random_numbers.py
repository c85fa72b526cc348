# Bug R2: fixed.
"""A task loads forty prices once for each worker, and then orders random amounts. Its re-run is in a cold worker, so it
makes forty more calls. Those were counted as its replay, so it drew new amounts, which the shop never got."""

import random

from tools.tallies import *

from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

prices = {}


@ray.remote(num_cpus=0)
class Shop:
    def __init__(self):
        self.amounts = []

    def price(self, item):
        return item

    def order(self, amount):
        self.amounts.append(amount)

    def ordered(self):
        return self.amounts


@ray.remote
def buy(shop, count):
    if not prices:
        prices.update({item: ray.get(shop.price.remote(item)) for item in range(40)})
    amounts = []
    for _ in range(count):
        amounts.append(random.random() + np.random.rand())
        ray.get(shop.order.remote(amounts[-1]))
        time.sleep(0.04)
    return amounts


def main():
    start(3, 1)
    shop = Shop.remote()
    node = NodeAffinitySchedulingStrategy(ray.nodes()[-1]["NodeID"], soft=True)
    get(buy.options(scheduling_strategy=node).remote(shop, 0))
    ref = buy.options(scheduling_strategy=node).remote(shop, 60)
    node = node_of("tasks", "buy")
    wait_until(lambda: len(get(shop.ordered.remote())) >= 30)
    kill(node)
    amounts, ordered = get(ref), get(shop.ordered.remote())
    return differs((len(set(amounts) - set(ordered)), len(ordered)), (0, 60))


run(main)
