# Bug R1717: fixed.
"""A task seeds `random`, makes a `uuid1`, and draws. In a worker `uuid1` takes a number from that generator. The draws
should be those of plain Python, which leaves it alone if it has libuuid."""

from tools.projects import *
import random
import uuid


def episode(seed):
    random.seed(seed)
    uuid.uuid4() if CONTROL else uuid.uuid1()
    return [random.randrange(1000) for _ in range(3)]


def main():
    start(1, 1)
    return differs(get(ray.remote(episode).remote(0)), episode(0))


run(main)
