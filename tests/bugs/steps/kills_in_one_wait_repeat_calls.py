# Bug A2: fixed.
"""A task places five orders with random IDs and then waits for a slow task. Its worker is killed three times during
that wait. The engine throws its recorded random numbers away, and the orders are placed again. Right: five orders."""

import uuid

from tools.crashes import *


@ray.remote
def deliver():
    time.sleep(12)


@ray.remote
def buy(orders):
    for _ in range(5):
        ray.get(orders.add.remote(uuid.uuid4().hex))
    ray.get(deliver.remote())
    return "delivered"


def main():
    start()
    orders = Tally.remote()
    ref = buy.remote(orders)
    wait_for(lambda: len(get(orders.all.remote())) == 5)
    for _ in range(3):
        time.sleep(2)
        crash_worker_of("buy", unless=lambda: has_ended(ref))
    got, placed = outcome(ref), len(get(orders.all.remote()))
    print(f"got {placed} orders and {got!r}, expected 5 and 'delivered'")
    return (placed, got) != (5, "delivered")


run(main)
