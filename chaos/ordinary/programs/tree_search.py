"""A Monte Carlo tree search, whose nodes know their parents and untried moves, thinks for 5 ms at a time."""

import itertools
import math
import random
import time

import numpy as np

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


class Node:
    def __init__(self, parent, move):
        self.parent, self.move = parent, move
        self.children, self.untried = [], {"left", "right", "jump"}
        self.visits, self.value = 0, 0.0

    def bound(self):
        return self.value / self.visits + math.sqrt(2 * math.log(self.parent.visits) / self.visits)


@ray.remote
class Search:
    def __init__(self):
        self.root = Node(None, None)

    def think(self):
        deadline, playouts = time.perf_counter() + 0.005, []
        while time.perf_counter() < deadline and len(playouts) < 40:
            node, path = self.root, []
            while not node.untried:
                node = max(node.children, key=Node.bound)
                path.append(node.move)
            node.children.append(Node(node, node.untried.pop()))
            node, reward = node.children[-1], random.random()
            playouts.append(((*path, node.move), reward))
            while node:
                node.visits, node.value, node = node.visits + 1, node.value + reward, node.parent
        return playouts

    def totals(self):
        return self.root.visits, self.root.value


def main(trial):
    search = Search.remote()
    replies = trial.drive(lambda _: search.think.remote(), node_of("Search"), worker_of("Search"), gap=120)
    paths, rewards = zip(*itertools.chain(*replies), strict=True)
    same("nodes expanded once", [len(set(paths))], [len(paths)])
    same("totals", trial.get(search.totals.remote()), (len(rewards), np.cumsum(rewards)[-1]))


if __name__ == "__main__":
    run(main)
