# Bug F13: open.
# Symptom: "got 'NondeterminismError: add was run again after a failure, and it came to changes to"
"""A task with a GPU adds a row by LMDB, and its worker dies. Its replay raises ahead of the row. It should go on."""

from harness import *
from tools.pauses import *


@ray.remote(num_gpus=1)
def add(path, pause):
    import lmdb

    with lmdb.open(str(path)) as database:
        with database.begin(write=True) as transaction:
            transaction.put(b"%d" % transaction.stat()["entries"], b"row")
        pause()
        return database.stat()["entries"]


def main():
    start(3, 2, "--gpus", 1)
    done = add.remote(folder("table"), pause := Pause(DIR))
    pause.kill_worker()
    return differs("rows", outcome(done), 1)


run(main)
