# Bug F2108: fixed.
"""With no fault, a task makes a subinterpreter, and then native code writes to a file without the GIL. The engine gave
up a lock that the thread did not have, and the worker crashed. Right: three rows."""

from harness import *


@ray.remote(max_retries=0)
def add_rows(path):
    import _xxsubinterpreters
    import lmdb

    CONTROL or _xxsubinterpreters.destroy(_xxsubinterpreters.create())
    with lmdb.open(path) as store:
        for number in range(3):
            with store.begin(write=True) as rows:
                rows.put(b"%d" % number, b"row")
        return store.stat()["entries"]


def main():
    start()
    return differs(get(add_rows.remote(f"{DIR}/rows")), 3)


run(main)
