# Bug F1414: fixed.
"""A task appends a line, and then always segfaults. It failed, as it should, but each retry had appended the line
again."""

from tools.shared_folder import *


@ray.remote
def episode(path):
    with open(path, "a") as file:
        print("charged", file=file)
    if not CONTROL:
        ctypes.string_at(0)


def main():
    cluster()
    print(answer(episode.remote(path := f"{SHARED}/bill"), 100))
    return differs(Path(path).read_text().split(), ["charged"])


run(main)
