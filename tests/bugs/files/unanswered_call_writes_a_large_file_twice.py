# Bug K12: fixed.
"""A library has locked a file that is too large for an image, and its actor dies in a call that has written. That write
stays, and is made again. It should be there once."""

from harness import *
from tools.checkpoints import *
from tools.locked_library import Table, survives_an_output_snapshot

LARGE_BYTES = 65 << 20


def main():
    start()
    with open(path := f"{DIR}/table", "wb") as file:
        file.truncate(LARGE_BYTES)
    table = ray.remote(Table).remote(path)
    get(table.insert.remote())
    return differs(survives_an_output_snapshot(table, path), (LARGE_BYTES + 2, 2))


run(main)
