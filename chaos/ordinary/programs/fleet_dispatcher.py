"""A dispatcher keeps a heap of data classes, which take their numbers, dates and IDs from factories."""

import dataclasses
import datetime
import heapq
import itertools
import random
import uuid

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same

NUMBERS = itertools.count()


@dataclasses.dataclass(order=True)
class Order:
    priority: float
    number: int = dataclasses.field(default_factory=lambda: next(NUMBERS))
    placed: datetime.datetime = dataclasses.field(default_factory=datetime.datetime.now)
    key: uuid.UUID = dataclasses.field(default_factory=uuid.uuid4)


@ray.remote
class Dispatcher:
    def __init__(self):
        self.heap = []

    def place(self):
        order = Order(random.expovariate(1))
        heapq.heappush(self.heap, order)
        return dataclasses.astuple(order)

    def drain(self):
        return [dataclasses.astuple(heapq.heappop(self.heap)) for _ in range(len(self.heap))]


def main(trial):
    dispatcher = Dispatcher.remote()
    replies = trial.drive(lambda _: dispatcher.place.remote(), node_of("Dispatcher"), worker_of("Dispatcher"))
    same("numbers", [order[1] for order in replies], range(len(replies)))
    same("orders", trial.get(dispatcher.drain.remote()), sorted(replies))


if __name__ == "__main__":
    run(main)
