# Bug R8: fixed.
"""Actors keep sets of functions, of bound methods and of classes, and reply with what they find there, in that order.
These are hashed by address, so after a node kill the replay has another order, and each actor dies."""

from tools.tallies import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


class Listener:
    def __init__(self, number):
        self.number = number

    def hear(self):
        return self.number


def function(number):
    return lambda: number


def method(number):
    return Listener(number).hear


def cls(number):
    return type("Plugin", (), {"__new__": lambda _: number})


@ray.remote(num_cpus=0)
class Bus:
    def __init__(self, make):
        self.make, self.callbacks = make, set()

    def subscribe(self, number):
        self.callbacks.add(self.make(number))
        return [callback() for callback in self.callbacks]


def main():
    start()
    doomed = ray.nodes()[-1]["NodeID"]
    there = Bus.options(scheduling_strategy=NodeAffinitySchedulingStrategy(doomed, soft=True))
    buses = [there.remote(make) for make in (function, method, cls)]
    get([bus.subscribe.remote(number) for bus in buses for number in range(30)])
    kill(doomed)
    return differs([tally(answer(bus.subscribe.remote(30))) for bus in buses], [tally(range(31))] * 3)


run(main)
