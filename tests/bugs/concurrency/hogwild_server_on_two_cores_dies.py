# Bug L6: fixed.
"""As `hogwild_server_dies.py`, but the server has reserved two cores, and a few of its calls are long. They computed
side by side, its replay raced differently, and it was dead for good. It should come back with its 300 updates."""

from tools.answers import *


@ray.remote(max_concurrency=4, num_cpus=2)
class Server:
    def __init__(self):
        self.weights, self.updates = np.zeros(1_000_000), []

    def apply(self, number):
        for _step in range(1 if number > 3 else 600):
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
