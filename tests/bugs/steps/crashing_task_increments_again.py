# Bug F1414: open.
# Symptom: "got 4, expected 1"
"""A task reads a total from a file, writes it back with one more, and then always segfaults. That passes for a count of
its attempts, so each retry adds one. It should be added once."""

from tools.shared_folder import *


@ray.remote
def episode(path):
    path.write_text(str(int(path.read_text()) + 1))
    ctypes.string_at(0)


def main():
    cluster()
    (path := Path(SHARED, "total")).write_text("0")
    answer(episode.remote(path), 100)
    return differs(int(path.read_text()), 1)


run(main)
