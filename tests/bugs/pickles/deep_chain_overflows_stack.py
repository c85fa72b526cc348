# Bug K7: fixed.
"""An actor raises the recursion limit, as tree searches do, and builds a chain of 100,000 nodes. Pickling that
overflows the C stack and kills the worker. No fault is needed. The actor should live. The control's chain is short."""

from harness import *
from tools.checkpoints import *


class Node:
    def __init__(self, parent):
        self.parent = parent


@ray.remote
class Search:
    def __init__(self, depth):
        sys.setrecursionlimit(1_000_000)
        self.tip = None
        for _ in range(depth):
            self.tip = Node(self.tip)

    def depth(self):
        count, node = 0, self.tip
        while node:
            count, node = count + 1, node.parent
        return count


def main():
    start()
    depth = 100 if CONTROL else 100_000
    return differs(answer(Search.remote(depth).depth.remote()), depth)


run(main)
