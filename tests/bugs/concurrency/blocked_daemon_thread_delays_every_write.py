# Bug R7507: fixed.
"""HANG; no fault. A task's daemon thread waits for a line from a pipe, and the task logs 60 lines. Each waited 2 s to
learn whether that thread is a waiter. With `--control` the thread is no daemon.
"""

import threading

from harness import *

LINES = 60


def serve(pipe):
    for _ in pipe:
        pass


@ray.remote
def log_lines(path, daemon):
    reader, writer = os.pipe()
    (thread := threading.Thread(target=serve, args=(os.fdopen(reader, "rb"),), daemon=daemon)).start()
    log = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    for _ in range(LINES):
        os.write(log, b"line\n")
    os.close(writer)
    thread.join()


def main():
    start()
    path = Path(new_scratch(), "log")
    ray.wait([log_lines.remote(path, not CONTROL)], timeout=LINES)
    return differs(path.read_text().count("\n"), LINES)


run(main)
