# Bug F7040: fixed.
"""WRONG answer, with no fault: a task's child does not find a line that the task has written and flushed. The task
appends a line, flushes it, and sets a `multiprocessing.Event`. Its child then reads the file. From the third line
on, the line is not there. Right: the child reads every line, as in plain Python (the control). An actor does the
same, and so does a script with no cluster. A `Semaphore` and `os.write` do too.
"""

import multiprocessing

from tools.small_disks import *

LINES = 50


def follow(path, is_written, is_read, results):
    lines = []
    with open(path) as file:
        for _ in range(LINES):
            is_written.wait()
            is_written.clear()
            lines.append(file.readline())
            is_read.set()
    results.send(lines)


def feed_a_child(path):
    context = multiprocessing.get_context("fork")
    is_written, is_read, (results, childs_end) = context.Event(), context.Event(), context.Pipe(False)
    with open(path, "a") as file:
        child = context.Process(target=follow, args=(path, is_written, is_read, childs_end))
        child.start()
        for number in range(LINES):
            file.write(f"{number}\n")
            file.flush()
            is_written.set()
            is_read.wait()
            is_read.clear()
    lines = results.recv()
    child.join()
    return lines


def main():
    start()
    lines = feed_a_child(f"{SIDE}/work") if CONTROL else get(ray.remote(feed_a_child).remote(f"{SIDE}/work"))
    wrong = sum(line != f"{number}\n" for number, line in enumerate(lines))
    print(f"{wrong} of {LINES} lines were read wrongly; the first were {lines[:5]}")
    return wrong > 0


run(main)
