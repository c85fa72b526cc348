# Bug S5: fixed.
"""A task splits a data set into 10,000 results of 30 kB. No fault is needed: they are never saved, and nothing else
on that node is either. Right: the results arrive, as they do when each is 40 kB."""

from tools.machines import *

PARTS, SIZE = 10_000, 40_000 if CONTROL else 30_000


@ray.remote(num_returns=PARTS)
def split():
    return [bytes([i % 256]) * SIZE for i in range(PARTS)]


def main():
    start()
    parts = split.remote()
    got = attempt(lambda: len(ray.get(parts[-1])), 40)
    afterwards = attempt(lambda: ray.get(ray.put("ok")), 5)
    print(f"last result: {got!r}, expected {SIZE}; a put afterwards: {afterwards!r}")
    return (got, afterwards) != (SIZE, "ok")


run(main)
