"""An explorer pops cells from a set as its frontier, and keeps a sparse map of those that it has seen."""

from scipy import sparse

import upwell as ray
from chaos.ordinary.cluster import node_of, worker_of
from chaos.ordinary.trial import run, same


class Explorer:
    def __init__(self):
        self.frontier, self.seen = {(500, 500)}, set()
        self.grid = sparse.lil_array((1000, 1000))

    def explore(self):
        x, y = cell = self.frontier.pop()
        self.seen.add(cell)
        self.grid[x, y] = 1
        self.frontier |= {(x + 1, y), (x - 1, y), (x, y + 1), (x, y - 1)} - self.seen
        return cell, self.grid.nnz


def main(trial):
    explorer, twin = ray.remote(Explorer).remote(), Explorer()
    replies = trial.drive(lambda _: explorer.explore.remote(), node_of("Explorer"), worker_of("Explorer"), gap=150)
    same("cells", replies, [twin.explore() for _ in replies])


if __name__ == "__main__":
    run(main)
