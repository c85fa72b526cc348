# Bug F95: fixed.
"""A task sends a large array, makes a large scratch file by way of C as if to add to it, and makes a call. Then C
looks for the file, and the worker dies as that is removed. It then misses the file. Right: it has it."""

from harness import *
from tools.pauses import *

import ctypes


@ray.remote
def work(path, ledger):
    library = ctypes.CDLL(None)
    ray.get(ledger.add.remote(np.ones(3_000_000)))
    descriptor = library.open(bytes(path), os.O_RDWR | os.O_CREAT, 0o644)
    library.write(descriptor, bytes(9 << 20), 9 << 20)
    library.close(descriptor)
    ray.get(ledger.add.remote(0))
    is_there = library.access(bytes(path), os.R_OK) == 0
    if not CONTROL and library.symlink(b"-", bytes(path) + b".died") == 0:
        library.system(b"rm %s && kill -9 %d" % (bytes(path), library.getpid()))
    return is_there


def main():
    start()
    task = work.remote(folder("scratch") / "part", Ledger.remote())
    return differs("file is there", outcome(task), True)


run(main)
