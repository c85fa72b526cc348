# Bug F13: fixed.
"""A task that may have no output snapshots, since it has a secret, adds a row by LMDB, and its worker dies. Its replay
adds the row again. Right: it is there once."""

from harness import *
from tools.pauses import *


@ray.remote
def add(path, pause):
    import lmdb

    with ray.unrecorded(saves=False):
        os.urandom(16)
    with lmdb.open(str(path)) as database:
        with database.begin(write=True) as transaction:
            transaction.put(b"%d" % transaction.stat()["entries"], b"row")
        pause()
        return database.stat()["entries"]


def main():
    start()
    done = add.remote(folder("table"), pause := Pause(DIR))
    pause.kill_worker()
    return differs("rows", outcome(done), 1)


run(main)
