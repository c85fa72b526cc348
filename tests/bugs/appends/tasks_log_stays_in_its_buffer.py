# Bug F2551: fixed.
"""Tasks append to a log that each worker opens once. Their lines stayed in its buffer, and ended with the worker.
Right: a task's line is in the file, once, when its result is there."""

from harness import *
from tools.pauses import *


@ray.remote
def log(path, step, pause):
    if not hasattr(sys, "log"):
        sys.log = open(path, "a")  # noqa: SIM115
    print(step, file=sys.log)
    if step == 5:
        pause()


def main():
    start(1, 1)
    path, pause = folder("log") / "lines", Pause(DIR)
    for step in range(10):
        done = log.remote(path, step, pause)
        if step == 5:
            pause.kill_worker()
        get(done)
    return differs("lines", list(map(int, path.read_text().split())), list(range(10)))


run(main)
