# Bug L6: fixed.
"""A threaded parameter server adds gradients to one array with no lock, as Hogwild does, and replies with the
weights' sum. After a node's death its replay races differently, and it is dead for good. It should come back with
all of its 300 updates."""

from tools.answers import *


@ray.remote(max_concurrency=4)
class Server:
    def __init__(self):
        self.weights, self.updates = np.zeros(1_000_000), []

    def apply(self, number):
        np.add(self.weights, number, out=self.weights)
        self.updates.append(number)
        return float(self.weights.sum())

    def count(self):
        return len(set(self.updates)), len(self.updates)


def main():
    start()
    server = Server.remote()
    node = node_of("actors", "Server")
    get([server.apply.remote(number) for number in range(300)])
    kill(node)
    return differs(answer(server.count.remote(), 90), (300, 300))


run(main)
