# Bug C1708: fixed.
"""A connected driver starts a `multiprocessing.Pool` whose initializer is given a tokenised corpus. Each fork first
walks every token in Python, for seconds. The control leaves the corpus out of the arguments."""

import multiprocessing

from harness import *


def main():
    start(1)
    document = list(range(500))
    corpus = [document.copy() for _ in range(40_000)]
    began = time.thread_time()
    with multiprocessing.get_context("fork").Pool(4, len, ([] if CONTROL else corpus,)):
        seconds = time.thread_time() - began
    print(f"{seconds:.2f} s of processor time to start four processes")
    return seconds > 1


run(main)
