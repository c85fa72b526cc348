# Bug C19: open.
"""A task makes two actors that hold each other, and its program ends. No fault. They keep the cluster's cores,
so the next program waits for ever. They should end with their program, as a driver's own do."""

from _tools import *


@ray.remote(num_cpus=1)
class Peer:
    def meet(self, other):
        self.other = other


def pair():
    one, other = Peer.remote(), Peer.remote()
    ray.get([one.meet.remote(other), other.meet.remote(one)])


def main():
    address = up(1, 2)
    with ray.init(address=address):
        pair() if CONTROL else get(ray.remote(num_cpus=0)(pair).remote())
    ray.init(address=address)
    return differs(answer(ray.remote(lambda: 1).remote(), 15), 1)


run(main)
