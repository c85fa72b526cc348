# Bug L6: fixed.
"""As `hogwild_server_dies.py`, but it is the threads of an executor that add to the array. Its replay raced
differently, and it was dead for good. It should come back with its 12 rounds."""

from tools.answers import *

from concurrent.futures import ThreadPoolExecutor


@ray.remote
class Server:
    def __init__(self):
        self.weights, self.rounds, self.pool = np.zeros(1_000_000), 0, ThreadPoolExecutor(4)

    def apply(self):
        def update(number):
            np.add(self.weights, number, out=self.weights)
            return float(self.weights.sum())

        self.rounds += 1
        return list(self.pool.map(update, range(20)))

    def count(self):
        return self.rounds


def main():
    start()
    server = Server.remote()
    node = node_of("actors", "Server")
    get([server.apply.remote() for _ in range(12)])
    kill(node)
    return differs(answer(server.count.remote(), 90), 12)


run(main)
