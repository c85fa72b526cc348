# Bug R9: fixed.
"""A generator task yields 60 numbers in an order that nothing records. After a node kill its reader has half of one
order and half of another, and so some numbers twice. It should have each once."""

from tools import unseen
from tools.tallies import *


@ray.remote
def deal():
    for number in sorted(range(60), key=lambda _: unseen.noise(8)):
        time.sleep(0.05)
        yield number


def main():
    start()
    stream, seen = deal.remote(), []
    node = node_of("tasks", "deal")
    for ref in stream:
        seen.append(answer(ref))
        if len(seen) == 30:
            kill(node)
    return differs(tally(seen), tally(range(60)))


run(main)
