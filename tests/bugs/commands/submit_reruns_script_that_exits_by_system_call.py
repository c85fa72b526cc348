# Bug O11: open.
"""A submitted script's native code ends it by the system call itself, as Go's does. That is taken for a crash, so it is
run again, and the job fails. It should end with that status."""

import platform

from _tools import *

EXIT_GROUP = 231 if platform.machine() == "x86_64" else 94


def main():
    up(1)
    ending = "raise SystemExit(6)" if CONTROL else f"import ctypes\nctypes.CDLL(None).syscall({EXIT_GROUP}, 6)"
    return differs(command("submit", "--wait", "--dir", DIR, script("job.py", ending))[0], 6)


run(main)
