# Bug K12: fixed.
"""Each call of an actor with threads has a library lock a file, add a row and close it. After a death its calls were
replayed, and added their rows again. Each should be there once."""

import ctypes
import fcntl

from harness import *
from tools.checkpoints import *


@ray.remote(max_concurrency=2)
class Writer:
    def add(self, path):
        library = ctypes.CDLL(None)
        file = library.open(path, os.O_RDWR | os.O_CREAT | os.O_APPEND, 0o600)
        library.flock(file, fcntl.LOCK_EX)
        library.write(file, b"x", 1)
        library.close(file)


def main():
    start()
    writer, path = Writer.remote(), Path(DIR, "table")
    for _ in range(3):
        get(writer.add.remote(bytes(path)))
    lose("Writer")
    return differs([answer(writer.add.remote(bytes(path))), path.read_text()], [None, "xxxx"])


run(main)
