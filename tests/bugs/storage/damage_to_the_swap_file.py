# Bug S940: fixed.
# It needs cgroup v1.
# It takes gigabytes of disk.
# It takes a minute or so.
"""A node with 250 MB holds 220 MB of small values, so most are in its swap file. One bit of each flips on that node's
disk, and `get` gives the changed bytes. The control has room for them all. Right: every value is as it was put."""

import mmap
import random

from tools.small_memory import *

MARK = b"<the middle of a value>"


def value(number):
    return random.Random(number).randbytes(14_000).join([MARK] * 3)


def flip_bits(image):
    with open(image, "r+b") as file, mmap.mmap(file.fileno(), 0) as disk:
        place = 0
        while (place := disk.find(MARK, place + 1)) > 0:
            disk[place] ^= 1


def main():
    machines = [small := Box(1, 4000 if CONTROL else 250), Machine(2), Machine(3)]
    image = f"{small.disk}.img"
    sh(f"truncate -s 2G {image} && mkfs.ext4 -q {image} && mount -o loop {image} {small.disk}")
    ray.init(address=address_of(form(machines), *machines))
    refs = []
    while len(refs) < 8000:
        with ray.batch():
            refs += [ray.put(value(number)) for number in range(len(refs), len(refs) + 100)]
    sh(f"sync --file-system {small.dir}")
    flip_bits(image)
    changed = sum(get(ref, 100) != value(number) for number, ref in enumerate(refs))
    print(f"some values have changed: {changed}" if changed else "all are as they were put")
    print("the damaged node", "runs" if small.is_running() else "has stopped")
    return changed > 0


run(main)
