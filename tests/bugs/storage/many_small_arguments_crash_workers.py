# Bug S12: fixed.
"""`merge.remote(*parts)` is given 18,000 refs to values of 30 kB. No fault is needed: every worker that is handed
the call dies. Right: it returns their total size, as it does when each is 40 kB."""

from tools.machines import *

PARTS, SIZE = 18_000, 40_000 if CONTROL else 30_000


@ray.remote
def merge(*parts):
    return sum(map(len, parts))


def main():
    start(1)
    with ray.batch():
        parts = [ray.put(bytes([i % 256]) * SIZE) for i in range(PARTS)]
    got = attempt(lambda: ray.get(merge.remote(*parts)), 60)
    print(f"got {got!r}, expected {PARTS * SIZE}")
    return got != PARTS * SIZE


run(main)
