# Bug F1614: fixed.
"""A task's threads append to a file by one descriptor, with no fault. Some lines were missing. All should be there."""

from concurrent.futures import ThreadPoolExecutor

from harness import *

LINES = 400


@ray.remote
def trace(path, threads):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(lambda number: os.write(descriptor, b"%04d\n" % number), range(LINES)))
    os.close(descriptor)


def main():
    start()
    get(trace.remote(path := Path(DIR, "trace"), 1 if CONTROL else 4), 150)
    return differs(len(set(path.read_text().split())), LINES)


run(main)
