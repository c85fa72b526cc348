"""A program to take a profile of, with the habits that the benchmarks lack: logs, clocks, threads and pauses."""

import logging
import os
import queue
import random
import tempfile
import threading
import time

import numpy as np

import upwell
from benchmarks.training.clusters import UpwellCluster

SHOPS, DAYS, ORDERS = 2, 5, 150
AUDIT_GAP = 25


@upwell.remote(num_cpus=0)
class Stock:
    def __init__(self) -> None:
        self._sold: dict[int, tuple[int, float]] = {}

    def take(self, item: int, count: int) -> int:
        sold = self._sold.get(item, (0, 0.0))[0] + count
        self._sold[item] = sold, time.time()
        return sold

    def audit(self, prices: np.ndarray) -> float:
        return float(sum(prices[item] * sold for item, (sold, _) in self._sold.items()))


@upwell.remote
def quote(item: int, count: int) -> float:
    time.sleep(0.001)
    return count * 1.5 * item


@upwell.remote
def price_list(day: int) -> np.ndarray:
    return np.random.default_rng(day).random(20_000 * (1 + day))


@upwell.remote(num_cpus=0)
def trade(stock: upwell.actor.ActorHandle, head_office: upwell.actor.ActorHandle, day: int, folder: str) -> None:
    log = logging.getLogger("shop")
    if not log.handlers:
        log.addHandler(logging.FileHandler(f"{folder}/log"))
    receipts = os.open(f"{folder}/receipts", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    for order in range(ORDERS):
        began_s, item, count = time.monotonic(), random.randrange(1000), random.randint(1, 9)
        price, sold = quote.remote(item, count), stock.take.remote(item, count)
        os.write(receipts, b"%d %.2f\n" % (upwell.get(sold), upwell.get(price)))
        if order % AUDIT_GAP == 0:
            upwell.get(head_office.audit.remote(price_list.remote(day)))
            log.warning("order %d took %.4f s", order, time.monotonic() - began_s)
    os.close(receipts)


@upwell.remote(num_cpus=0)
def survey() -> float:
    """Its thread only waits, or else the profile would be one of snapshots."""
    quotes, prices = queue.SimpleQueue(), queue.SimpleQueue()
    threading.Thread(target=lambda: [prices.put(upwell.get(it)) for it in iter(quotes.get, None)]).start()
    total = 0.0
    for item in range(ORDERS):
        quotes.put(quote.remote(item, 1))
        total += prices.get()
    quotes.put(None)
    return total


def main() -> None:
    cluster = UpwellCluster(nodes=3, cpus=2, durability="disk")
    try:
        upwell.init(address=cluster.address)
        head_office, *stocks = [Stock.remote() for _ in range(1 + SHOPS)]
        with tempfile.TemporaryDirectory() as folder:
            for day in range(DAYS):
                upwell.get([survey.remote(), *(trade.remote(it, head_office, day, folder) for it in stocks)])
    finally:
        cluster.close(keep_logs=False)


if __name__ == "__main__":
    main()
