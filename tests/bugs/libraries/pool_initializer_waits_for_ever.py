# Bug G10: fixed.
"""Each process of a `Pool` takes its rank from a queue as it starts. After a node's death the initialiser runs
again, finds the queue empty, and waits for ever. The map should finish."""

from tools.placement import *
from upwell.util.multiprocessing import Pool
from upwell.util.queue import Queue


def take_rank(ranks):
    os.environ["RANK"] = str(ranks.get())


def rank(_):
    return int(os.environ["RANK"])


def main():
    start(4)
    node, ranks = another_node(), Queue()
    ranks.put_nowait_batch([0, 1])
    with Pool(2, take_rank, (ranks,), ray_remote_args={"scheduling_strategy": on(node)}) as pool:
        assert set(pool.map(rank, range(8))) == {0, 1}
        kill(node)
        return differs(outcome(lambda: set(pool.map(rank, range(8)))), {0, 1})


run(main)
