# Bug W2: fixed.
"""Each task of a deep chain appends a line by native code, which nothing records, and waits for the next. No fault.
One that was made dormant would append its line again."""

import _io

from tools.outcomes import *

DEPTH = 30


@ray.remote
def descend(depth, path):
    with _io.open(path, "ab", buffering=0) as file:
        file.write(b"line\n")
    return ray.get(descend.remote(depth - 1, path)) if depth > 1 else time.sleep(3)


def main():
    os.environ["UPWELL_BLOCKED_TASKS"] = "100" if CONTROL else "4"
    ray.init(num_cpus=2)
    with open(f"{DIR}/lines", "w+") as file:
        get(descend.remote(DEPTH, file.name))
        return differs(len(file.readlines()), DEPTH)


run(main)
