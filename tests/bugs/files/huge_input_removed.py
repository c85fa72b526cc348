# Bug K1: fixed.
"""An old actor has a file of over 768 MB open, which is then removed, and its node dies. No machine keeps so large a
file, so it waited for ever, though it read no more of it. It should come back."""

from harness import *
from tools.checkpoints import *


@ray.remote
class Reader:
    def __init__(self, path):
        self.file, self.calls = open(path, "rb"), 0  # noqa: SIM115

    def work(self, batch=b""):
        self.calls += 1
        return self.calls


def main():
    start()
    with open(path := f"{DIR}/input", "wb") as file:
        file.truncate(769 << 20)
    reader = Reader.remote(path)
    calls = outgrow_fallback(reader, "Reader")
    home = node_of("actors", "Reader")
    os.remove(path)
    kill(home)
    return differs(answer(reader.work.remote(), 10), calls + 1)


run(main)
