# Bug R9: fixed.
"""A generator task marks each of its items with one token, which nothing records. After a node kill its reader has the
first run's token on half of them, and the second's on the rest. It should have all 60, with one token."""

from tools import unseen
from tools.tallies import *


@ray.remote
def deal():
    token = unseen.noise(8)
    for number in range(60):
        time.sleep(0.03)
        yield number, token


def main():
    start()
    stream, seen = deal.remote(), []
    node = node_of("tasks", "deal")
    for ref in stream:
        seen.append(get(ref))
        if len(seen) == 30:
            kill(node)
    return differs((len(seen), len({token for _, token in seen})), (60, 1))


run(main)
