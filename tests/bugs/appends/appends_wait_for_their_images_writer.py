# Bug K930: fixed.
"""New actors append to files from C while their first images are being written. The appends waited for an output
snapshot, that for the image, and its writer for the appends. No fault. Each should answer."""

from harness import *
from tools.checkpoints import *
from tools.locked_library import Table


def main():
    start()
    tables = [ray.remote(num_cpus=0)(Table).remote(f"{DIR}/{number}") for number in range(12)]
    return differs(answer([table.insert.remote() for table in tables], 60), [(1, 1)] * len(tables))


run(main)
