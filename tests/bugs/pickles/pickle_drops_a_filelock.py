# Bug K7722: fixed.
"""LOST lock, in silence. One ordinary fault: a node dies. A pickled actor holds a `filelock.FileLock`. It comes back
believing that it holds it, and another process is let in. Right: it has the lock, or the pickle is refused. The
control kills nothing.
"""

import filelock

from harness import *


@ray.remote(checkpoint="pickle_every_call")
class Writer:
    def __init__(self, path):
        self.lock = filelock.FileLock(path, thread_local=False)
        self.lock.acquire()

    def holds(self):
        return self.lock.is_locked


def is_locked(path):
    try:
        with filelock.FileLock(path, timeout=0):
            return False
    except filelock.Timeout:
        return True


def main():
    start(4)
    writer = Writer.remote(path := f"{DIR}/run.lock")
    assert all(get([writer.holds.remote() for _ in range(3)])) and is_locked(path)
    print(cli("list", "actors"))
    kill(node_of("actors", "Writer"))
    return differs((get(writer.holds.remote()), is_locked(path)), (True, True))


run(main)
