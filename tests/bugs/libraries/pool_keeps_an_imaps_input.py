# Bug G175: fixed.
"""A pool that lives on is used for searches, each of which leaves its `imap` early. The pool keeps the input of every
one, and so its open file. They should be let go."""

from tools.placement import *

from upwell.util.multiprocessing import Pool


def numbers(path):
    with open(path) as lines:
        yield from lines


def main():
    start(1)
    path = folder_with({"numbers": "1\n" * 10}) + "/numbers"
    pool = Pool(2)
    for _ in range(100):
        assert (all if CONTROL else any)(pool.imap_unordered(int, numbers(path)))
    time.sleep(1)
    return differs(sum(file.path == path for file in psutil.Process().open_files()), 0)


run(main)
