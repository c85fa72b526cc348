# Bug S13: fixed.
"""A program keeps 20,000 tiny results, and fills the disks with 20 kB values until it gets OutOfDiskError. It drops
every one of those, as the error says, and still nothing fits. Right: there is room again."""

from tools.machines import *


def main():
    machines = [Machine(n).small_disk(200) for n in (1, 2, 3)]
    connect(form(machines), machines[0])
    with ray.batch():
        scores = [ray.put(i) for i in range(20_000)]
    frames = []

    def fill():
        while True:
            frames.append(ray.put(os.urandom(1_000_000 if CONTROL else 20_000)))

    print(attempt(fill, 100), f"after {len(frames)} puts")
    frames.clear()

    put = lambda: attempt(lambda: len(ray.get(ray.put(bytes(20_000)))), 10)
    wait_until(lambda: put() == 20_000, 20)
    got = put()
    print(f"20 s after dropping them, a put gives {got!r}, expected 20000")
    return got != 20_000 or get(scores[-1]) != 19_999


run(main)
