# Bug W2: fixed.
"""Each task of a deep chain claims a folder by native code, and waits for the next. No fault, but the machine has room
for only four. One that was made dormant makes its folder again, and raises `FileExistsError`."""

import posix

from tools.outcomes import *

DEPTH = 30


@ray.remote
def descend(depth, folder):
    posix.mkdir(f"{folder}/{depth}")  # As an extension module would.
    return ray.get(descend.remote(depth - 1, folder)) if depth > 1 else time.sleep(3)


def main():
    os.environ["UPWELL_BLOCKED_TASKS"] = "100" if CONTROL else "4"
    ray.init(num_cpus=2)
    try:
        return differs(get(descend.remote(DEPTH, DIR)), None)
    except FileExistsError:
        return differs("FileExistsError", None)


run(main)
