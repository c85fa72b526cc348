# Bug O17: fixed.
"""A submitted script's child sends it SIGTERM, and is gone by the time that is handled. It is taken for a kill from
outside, so the script is recovered, and goes on. It should end with that signal's status."""

from tools.commands import *

JOB = """
    import os, signal, time

    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    os.system("sh -c \\"kill $PPID\\"; true")
    signal.pthread_sigmask(signal.SIG_SETMASK, [])
    time.sleep(5)
"""


def main():
    up(1)
    return differs(command("submit", "--wait", "--dir", DIR, script("job.py", JOB))[0], 143)


run(main)
