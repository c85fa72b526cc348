# Bug G1: fixed.
"""An actor is pinned to a node with `soft=False`. The machine freezes for 16 s and comes back, and the actor is dead
for good, with its acknowledged state. Its calls should wait for the node, and then find that state."""

from tools.placement import *


@ray.remote
class Ledger:
    def __init__(self):
        self.rows = []

    def add(self, row):
        self.rows.append(row)
        return self.rows


def main():
    start(4)
    node = another_node()
    ledger = Ledger.options(scheduling_strategy=on(node, soft=False), name="ledger", lifetime="detached").remote()
    get([ledger.add.remote(row) for row in range(3)])
    with paused(node):
        time.sleep(16)
    assert until(lambda: all(each["Alive"] for each in ray.nodes()))
    return differs(answer(ledger.add.remote(3)), [0, 1, 2, 3])


run(main)
