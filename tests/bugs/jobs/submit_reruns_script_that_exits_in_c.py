# Bug O11: fixed.
"""A submitted script ends by `_exit(0)` in C code. That is taken for a crash, so the job fails. It should show the
output, and exit with 0."""

from tools.commands import *

TRAIN = """
    import ctypes

    print("final accuracy 0.93", flush=True)
    ctypes.CDLL(None)._exit(0)
"""


def main():
    up()
    status, out, _ = command(*(["run"] if CONTROL else ["submit", "--wait"]), "--dir", DIR, script("train.py", TRAIN))
    print(f"status {status}, output {out!r}; expected 0 and the accuracy")
    return (status, out) != (0, "final accuracy 0.93\n")


run(main)
