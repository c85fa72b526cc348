# Bug K7724: fixed.
"""LOST lock, in silence, with no fault. A pickled actor takes `lockf` on a data file, and maps it to read. The first
pickle opens and closes that file, which gives up the live actor's lock. The control does not map it.
"""

import fcntl
import mmap

from harness import *


@ray.remote(checkpoint="pickle_every_call")
class Reader:
    def __init__(self, path, maps):
        self.file = open(path, "rb")
        self.map = maps and mmap.mmap(self.file.fileno(), 0, access=mmap.ACCESS_READ)
        fcntl.lockf(self.file, fcntl.LOCK_SH)

    def work(self):
        pass


def main():
    start()
    (path := Path(DIR, "data")).write_bytes(bytes(4096))
    reader = Reader.remote(path, not CONTROL)
    get([reader.work.remote() for _ in range(3)])
    try:
        fcntl.lockf(open(path, "a"), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError:
        return False
    return differs("a writer is let in", "it is kept out")


run(main)
