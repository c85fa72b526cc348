"""Counts the ways to place queens so that none attacks another. The top of the search tree is a tree of tasks.

python examples/tree_search.py 12
"""

import sys

import upwell as ray

PARALLEL_ROWS = 3


def moves(size, queens):
    """`queens` has the column of the one in each row so far."""
    attacked = {column + slope * (len(queens) - row) for row, column in enumerate(queens) for slope in (-1, 0, 1)}
    return [(*queens, column) for column in range(size) if column not in attacked]


def count(size, queens):
    return 1 if len(queens) == size else sum(count(size, move) for move in moves(size, queens))


# A task that would do the same again need not wait for its children to be saved.
@ray.remote(deterministic=True)
def search(size, queens=()):
    if len(queens) >= min(size, PARALLEL_ROWS):
        return count(size, queens)
    return sum(ray.get([search.remote(size, move) for move in moves(size, queens)]))


if __name__ == "__main__":
    size = int(sys.argv[1]) if len(sys.argv) > 1 else 11
    print(f"{ray.get(search.remote(size))} ways to place {size} queens")
