# Bug O11: fixed.
"""A submitted script's native code ends it by the system call itself, as Go's does. That is taken for a crash, so it is
run again, and the job fails. It should end with that status, and all of its output."""

import platform

from tools.commands import *

EXIT_GROUP = 231 if platform.machine() == "x86_64" else 94


def main():
    up(1)
    ending = "raise SystemExit(6)" if CONTROL else f"import ctypes\nctypes.CDLL(None).syscall({EXIT_GROUP}, 6)"
    job = script("job.py", f"import os\nos.mkdir('once')\nprint('x' * 5_000_000)\nprint('done')\n{ending}")
    status, out, _ = command("submit", "--wait", "--dir", DIR, job)
    return differs((status, len(out), out[-5:]), (6, 5_000_006, "done\n"))


run(main)
