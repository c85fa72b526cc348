# Bug F7041: fixed.
"""WRONG answer, with no fault: a program that waits for a file to be closed is told so while a task is still writing
it. A task opens a file for appending, writes ten lines over a second, and closes it. An outside program takes each
file of that folder at `IN_CLOSE_WRITE`, as `inotifywait -e close_write` and uploaders do. It gets a file of one
line. Right: ten, as in plain Python (the control).
"""

import ctypes

from tools.small_disks import *

IN_CLOSE_WRITE = 8


def write_results(path):
    with open(path, "a", buffering=1) as file:
        for number in range(10):
            file.write(f"result {number}\n")
            time.sleep(0.1)


def main():
    os.mkdir(outbox := f"{SIDE}/outbox")
    start()
    libc = ctypes.CDLL(None)
    libc.inotify_add_watch(events := libc.inotify_init(), outbox.encode(), IN_CLOSE_WRITE)
    if CONTROL:
        threading.Thread(target=write_results, args=[f"{outbox}/results"]).start()
    else:
        ref = ray.remote(write_results).remote(f"{outbox}/results")
    attempt(lambda: os.read(events, 4096), 30)
    lines = len(open(f"{outbox}/results").readlines())
    print(f"the file had {lines} of its 10 lines when it was said to be closed")
    return lines != 10


run(main)
