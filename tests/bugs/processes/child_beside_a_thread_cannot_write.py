# Bug R1520: fixed.
"""With no fault, a task's thread starts a process, which appends a line to a new file. Its `open` raised
`SessionLost`. Right: status 0, and the line. The control has no thread."""

import multiprocessing
import threading

from tools.submitting import *


def write(path):
    with open(path, "a") as file:
        file.write("done\n")


@ray.remote
def convert(path, has_thread):
    statuses = []

    def in_child():
        child = multiprocessing.get_context("fork").Process(target=write, args=[path])
        child.start()
        child.join()
        statuses.append(child.exitcode)

    if has_thread:
        (thread := threading.Thread(target=in_child)).start()
        thread.join()
    else:
        in_child()
    return statuses[0]


def main():
    start()
    status = get(convert.remote(path := f"{DIR}/out", not CONTROL))
    print("the child ended with", status, "and wrote", lines_of(path))
    return (status, lines_of(path)) != (0, ["done"])


run(main)
