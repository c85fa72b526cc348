# Bug K1: fixed.
"""An old actor has a file of over 64 MB open, which is then removed, and its node dies. No image carried so large a
file, so it waited for ever. It should come back and read on, and again from the image that follows."""

from harness import *
from tools.checkpoints import *


@ray.remote
class Reader:
    def __init__(self, path):
        self.file, self.calls = open(path, "rb"), 0  # noqa: SIM115

    def work(self, batch=b""):
        self.calls += 1
        return self.calls

    def read(self):
        return os.pread(self.file.fileno(), 3, 65 << 20)


def main():
    start(4)
    with open(path := f"{DIR}/input", "wb") as file:
        file.seek(65 << 20)
        file.write(b"end")
    reader = Reader.remote(path)
    calls = outgrow_fallback(reader, "Reader")
    home = node_of("actors", "Reader")
    os.remove(path)
    kill(home)
    first = answer([reader.work.remote(), reader.read.remote()])
    calls += outgrow_fallback(reader, "Reader") if first == [calls + 1, b"end"] else 0
    lose("Reader")
    return differs([first[1], answer([reader.work.remote(), reader.read.remote()])], [b"end", [calls + 2, b"end"]])


run(main)
