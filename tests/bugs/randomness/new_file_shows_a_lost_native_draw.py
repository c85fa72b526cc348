# Bug R3201: fixed.
"""A task writes a key that native code has drawn to a file that it has just made. A reader finds it, and the task's
node dies. The file was written again, with another. Right: the reader has the key that is returned."""

import ctypes

from harness import *


@ray.remote
def issue(path):
    with open(path, "w") as file:
        ctypes.CDLL(None).getrandom(drawn := ctypes.create_string_buffer(8), 8, 0)
        print(drawn.raw.hex(), end="", file=file, flush=True)
        time.sleep(3)
    return drawn.raw.hex()


def main():
    start()
    done = issue.remote(path := Path(new_scratch(), "key"))
    seen = until(lambda: path.exists() and path.read_text())
    kill(node_of("tasks", "issue"))
    return differs(get(done) == seen, True)


run(main)
