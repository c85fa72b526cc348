# Bug F252: fixed.
"""One task opens a file by a subclass of `io.FileIO`. Every command in that worker then raised, with no fault."""

from harness import *
from tools.pauses import *

import io


class Progress(io.FileIO):
    def read(self, size=-1):
        return super().read(size)


@ray.remote
def load(path):
    with Progress(path) as file:
        return file.read(), subprocess.run(["true"]).returncode, os.system("true")


def main():
    start(1, 1)
    (path := folder("data") / "in").write_bytes(b"x")
    return differs("result", outcome(load.remote(str(path))), (b"x", 0, 0))


run(main)
