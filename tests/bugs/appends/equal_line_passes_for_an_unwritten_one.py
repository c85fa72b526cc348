# Bug F2851: open.
# Symptom: "got 'done\n', expected"
"""A worker is killed at the very system call of an append, and another appends an equal line before it is back. The
recovery takes that for its own. No warning. Right: both lines."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def append(path):
    make_own_appends()
    with open(path, "ab", buffering=0) as log:
        sys.setprofile(lambda _, event, function: event == "c_call" and function.__name__ == "write" and pause())
        log.write(b"done\n")
        sys.setprofile(None)


def main():
    start(1)
    done = append.remote(path := folder("logs") / "log")
    pause.wait()
    with path.open("a") as log:
        log.write("done\n")
    pause.kill_worker()
    get(done)
    return differs("lines", path.read_text(), "done\ndone\n")


run(main)
