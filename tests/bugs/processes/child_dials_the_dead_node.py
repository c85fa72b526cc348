# Bug N1603: fixed.
"""A driver is given one node's address, and moves to another when that dies. Each new `multiprocessing` child raised
`ConnectionError`. It should reach the cluster, as its parent does."""

from tools.projects import *

import multiprocessing


@ray.remote
def square(n):
    return n * n


def load(n):
    return ray.get(square.remote(n))


def epoch():
    with multiprocessing.get_context("fork").Pool(1) as pool:
        return pool.map(load, [2, 3])


def main():
    node = ray.init(up(3, 1).split(",")[0])["node_id"]
    assert outcome(epoch) == [4, 9]
    kill(node)
    assert get(square.remote(4)) == 16
    return differs(outcome(epoch, 60), [4, 9])


run(main)
