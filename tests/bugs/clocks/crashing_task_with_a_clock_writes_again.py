# Bug F1414: fixed.
"""A task reads the clock, appends a line, and then always segfaults. Its retry appended the line again. It should be
there once."""

from tools.shared_folder import *


@ray.remote(max_retries=1)
def episode(path):
    time.time()
    with open(path, "a") as file:
        print("charged", file=file)
    ctypes.string_at(0)


def main():
    cluster()
    answer(episode.remote(path := f"{SHARED}/bill"), 100)
    return differs(Path(path).read_text().split(), ["charged"])


run(main)
