# Bug C5: open.
"""Each task of a deep chain appends a line by native code, which nothing records, and waits for the next. No fault.
Those that were made dormant append theirs again."""

import ctypes

from _tools import *

DEPTH = 30


@ray.remote
def descend(depth, path):
    libc = ctypes.CDLL(None)
    descriptor = libc.open(path.encode(), os.O_WRONLY | os.O_APPEND)
    libc.write(descriptor, b"line\n", 5)
    libc.close(descriptor)
    return ray.get(descend.remote(depth - 1, path)) if depth > 1 else time.sleep(3)


def main():
    os.environ["UPWELL_BLOCKED_TASKS"] = "100" if CONTROL else "4"
    ray.init(num_cpus=2)
    with open(f"{DIR}/lines", "w+") as file:
        get(descend.remote(DEPTH, file.name))
        return differs(len(file.readlines()), DEPTH)


run(main)
