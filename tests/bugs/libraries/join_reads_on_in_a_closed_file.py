# Bug G175: fixed.
"""A program leaves an `imap` over a file's lines once it has its answer, and the file is closed. `join` then reads on,
and raises `ValueError`. With Python's own pool it returns."""

from tools.placement import *

from upwell.util.multiprocessing import Pool


def search(path):
    pool = Pool(2)
    with open(path) as lines:
        for number in pool.imap(int, lines):
            if number == 5 and not CONTROL:
                break
    pool.close()
    pool.join()
    return "joined"


def main():
    start(1)
    path = folder_with({"numbers": "".join(f"{number}\n" for number in range(50))}) + "/numbers"
    return differs(outcome(lambda: search(path)), "joined")


run(main)
