# Bug C1611: fixed.
"""Two actors each set `Message.rank`, and send each other a `Message`. One took the other's rank. And an actor's own
earlier value undid its change to a flag. Each should keep what it has set."""

from tools.projects import *


class Message:
    rank = 0
    training = True


@ray.remote
class Peer:
    def __init__(self, rank):
        Message.rank = rank

    def send(self):
        return None if CONTROL else Message()

    def train(self, training):
        Message.training = training

    def receive(self, message):
        return Message.rank, Message.training


def main():
    ray.init(num_cpus=2)
    a, b = Peer.remote(0), Peer.remote(1)
    got = get([a.receive.remote(b.send.remote()), b.receive.remote(a.send.remote())])
    b.train.remote(False)
    evaluated = b.send.remote()
    b.train.remote(True)
    got.append(get(b.receive.remote(evaluated)))
    return differs(got, [(0, True), (1, True), (1, True)])


run(main)
