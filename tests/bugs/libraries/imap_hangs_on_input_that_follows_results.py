# Bug G1711: open.
# Symptom: "got [3],"
"""`imap_unordered` reads a work queue to which the loop over its results adds. It waits for a second item
before it gives the first result. It should give each as Python's pool does."""

import contextlib
import multiprocessing
import queue

from tools.projects import *
from upwell.util.multiprocessing import Pool


def crawl():
    work, seen = queue.Queue(), []
    work.put(3)

    def pages():
        with contextlib.suppress(queue.Empty):
            yield from iter(lambda: work.get(timeout=5), 0)

    pool = multiprocessing.Pool(2) if CONTROL else Pool(2)
    pool.map(abs, range(2))
    for page in pool.imap_unordered(abs, pages()):
        seen.append(page)
        work.put(page - 1)
    return seen


def main():
    start(1, 3)
    return differs(crawl(), [3, 2, 1])


run(main)
