# Bug S5: fixed.
"""A task splits a data set into 10,000 results of 30 kB. No fault is needed: they are never saved, and nothing else
on that node is either. Right: the results arrive, as they do when each is 40 kB."""

from _tools import *

PARTS, SIZE = 10_000, 40_000 if CONTROL else 30_000


@ray.remote(num_returns=PARTS)
def split():
    return [bytes([i % 256]) * SIZE for i in range(PARTS)]


def count_files():
    return sum(len(names) for _, _, names in os.walk(DIR))


def await_saving(ref):
    """Most results are files, on each of three nodes. It gives up once 40 s have not brought a tenth of those."""
    before = count_files()
    while not ray.wait([ref], timeout=40, fetch_local=False)[0] and (now := count_files()) > before + 3 * PARTS // 10:
        before = now


def main():
    start()
    parts = split.remote()
    await_saving(parts[-1])
    got = attempt(lambda: len(ray.get(parts[-1])), 40)
    afterwards = attempt(lambda: ray.get(ray.put("ok")), 5)
    print(f"last result: {got!r}, expected {SIZE}; a put afterwards: {afterwards!r}")
    return (got, afterwards) != (SIZE, "ok")


run(main)
