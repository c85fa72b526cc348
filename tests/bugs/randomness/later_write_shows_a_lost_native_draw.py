# Bug R3201: fixed.
"""A task has native code draw a key, makes a file, and writes a heading and then the key. A reader finds it, and the
task's node dies. Right: the reader has the key that is returned."""

import ctypes

from harness import *


@ray.remote
def issue(path):
    ctypes.CDLL(None).getrandom(drawn := ctypes.create_string_buffer(8), 8, 0)
    with open(path, "w") as file:
        print("key:", file=file, flush=True)
        print(drawn.raw.hex(), end="", file=file, flush=True)
        time.sleep(3)
    return drawn.raw.hex()


def main():
    start()
    done = issue.remote(path := Path(new_scratch(), "key"))
    seen = until(lambda: path.exists() and path.read_text().removeprefix("key:\n"))
    kill(node_of("tasks", "issue"))
    return differs(get(done) == seen, True)


run(main)
