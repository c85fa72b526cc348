# Bug F690: fixed.
"""A task has a transaction open in an LMDB on its machine's own disk, and that machine dies. The rebuilt table of locks
named the dead thread, so the task waited for ever. It should commit."""

from tools.own_disks import *
from tools.commands import *


@ray.remote
def add():
    import lmdb

    with lmdb.open(str(OWN / "totals")) as database:
        for key in b"a", b"b":
            with database.begin(write=True) as transaction:
                transaction.put(key, b"row")
                yield key
                while key == b"b" and not (WORK / "over").exists():
                    time.sleep(0.05)
        yield database.stat()["entries"]


def main():
    start_machines()
    stream = on(2, add).remote()
    get([next(stream), next(stream)])
    kill_machine(2)
    (WORK / "over").touch()
    return differs(outcome(next(stream)), 2)


run(main)
