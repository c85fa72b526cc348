# Bug L6: fixed.
"""Threaded calls update one array with no lock, each for long enough to be preempted. They had handed over only
between two of NumPy's calls, but their replay did so in the middle of one, and the actor was dead for good."""

from tools.answers import *


@ray.remote(max_concurrency=4, checkpoint="pickle")
class Server:
    def __init__(self):
        self.weights = np.zeros(3_000_000)

    def __upwell_save__(self):
        raise NotImplementedError

    def __upwell_restore__(self, _state):
        pass

    def train(self, number):
        for _step in range(12):
            np.add(self.weights, number, out=self.weights)
            np.sin(self.weights, out=self.weights)
        return self.total()

    def total(self):
        return float(self.weights.sum())


def main():
    start()
    server = Server.remote()
    get([server.train.remote(number) for number in range(1, 4)])
    total = get(server.total.remote())
    kill(node_of("actors", "Server"))
    return differs(answer(server.total.remote(), 90), total)


run(main)
