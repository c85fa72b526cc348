# Bug K3: fixed.
"""An actor keeps a time in its own `tzinfo` class. That pickles but cannot be unpickled, and the calls before the
checkpoint are gone, so the actor dies for good at its first recovery. It should come back with its count."""

import datetime

from harness import *
from tools.checkpoints import *


class Offset(datetime.tzinfo):
    def __init__(self, hours):
        self.hours = hours

    def utcoffset(self, _):
        return datetime.timedelta(hours=self.hours)

    def dst(self, _):
        return datetime.timedelta()


@ray.remote
class Shop:
    def __init__(self):
        self.visits, self.opened = 0, datetime.datetime(2020, 1, 1, 9, tzinfo=Offset(2))

    def work(self):
        sum(range(3_000_000))
        self.visits += 1
        return self.visits


def main():
    start()
    shop = Shop.remote()
    visits = keep_busy(shop)
    lose("Shop")
    return differs(answer(shop.work.remote()), visits + 1)


run(main)
