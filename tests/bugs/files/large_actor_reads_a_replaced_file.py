# Bug F5: fixed.
"""An actor with 24 MB of state adds up a 2 MB table, and answers. The table is then replaced by one that differs in
one cell, and the node dies. The replay reads the new one, and its samples miss the change. No warning. Right: the
total is that of the table it was given."""

from harness import *
from tools.pauses import *


@ray.remote
class Rewards:
    def __init__(self):
        self.values, self.total = np.random.rand(3_000_000), 0

    def add(self, path):
        self.total += int(np.load(path).sum())

    def read(self):
        return self.total


def main():
    start()
    tables, table = folder("tables"), np.ones(250_000)
    np.save(tables / "rewards.npy", table)
    table[1000] = 1_000_001
    np.save(tables / "next.npy", table)
    rewards = Rewards.remote()
    get(rewards.read.remote())
    node = node_of("actors", "Rewards")
    get(rewards.add.remote(tables / "rewards.npy"))
    os.replace(tables / "next.npy", tables / "rewards.npy")
    kill(node)
    return differs("total", outcome(rewards.read.remote()), 250_000)


run(main)
