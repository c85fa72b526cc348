# Bug F95: open.
"""A task sends a large array, makes a scratch file by way of C as if to add to it, makes a call, and reads and removes
the file. After its worker's death it goes on from that call's savepoint, and misses the file. Right: it has it."""

from harness import *
from _tools import *

import ctypes

pause = Pause(DIR)


@ray.remote
def work(path, ledger):
    library = ctypes.CDLL(None)
    ray.get(ledger.add.remote(np.ones(3_000_000)))
    library.close(library.open(bytes(path), os.O_RDWR | os.O_CREAT, 0o644))
    ray.get(ledger.add.remote(0))
    is_there = library.access(bytes(path), os.R_OK) == 0
    path.unlink()
    pause()
    return is_there


def main():
    start()
    task = work.remote(folder("scratch") / "part", Ledger.remote())
    pause.kill_worker()
    return differs("file is there", outcome(task), True)


run(main)
