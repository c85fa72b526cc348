# Bug K7704: fixed.
"""LOST lock, in silence. One ordinary fault: a node dies. An actor with `checkpoint="pickle"` takes `flock` (with
`--lockf`, `lockf`) on a file in its constructor, so that it is the only writer of a run's folder. checkpoints.md
tells an actor with "a file lock held by Python" to "ask for pickles". After its node's death it is restored from its
pickle, with the file open and no lock, for the rest of its life. Nothing warns. A second writer is then let in.
Right: it has the lock again, as after a replay, or such a pickle is refused. The control kills nothing.
"""

import fcntl

from harness import *

LOCK = fcntl.lockf if "--lockf" in sys.argv else fcntl.flock


@ray.remote(checkpoint="pickle")
class Writer:
    def __init__(self, path, lock):
        self.guard = open(path, "w")
        lock(self.guard, fcntl.LOCK_EX)

    def work(self):
        time.sleep(0.3)


def is_locked(path):
    with open(path, "a") as file:
        try:
            LOCK(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError:
            return True
    return False


def main():
    start(4)
    writer = Writer.remote(path := f"{DIR}/run.lock", LOCK)
    get(writer.work.remote())
    assert until(lambda: get(writer.work.remote()) or '"pickle"' in cli("list", "actors", "--json"), 60)
    assert is_locked(path)
    kill(node_of("actors", "Writer"))
    get([writer.work.remote() for _ in range(3)])
    return differs(is_locked(path), True)


run(main)
