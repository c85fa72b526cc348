# Bug K1: open.
# Symptom: "got GetTimeoutError, expected"
"""An old actor is reading a file of over 768 MB, which is then removed, and its node dies. No machine keeps so large a
file, so its next read waits for ever. It should go on."""

from harness import *
from tools.checkpoints import *


@ray.remote
class Reader:
    def __init__(self, path):
        self.file, self.calls = open(path, "rb"), 0  # noqa: SIM115

    def work(self, batch=b""):
        self.calls += len(self.file.read(1 << 16)) >> 16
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
