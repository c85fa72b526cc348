# Bug O17: fixed.
"""A submitted script sets itself a time limit by `signal.alarm`. That is taken for a crash, so it is run again, and the
job fails. It should end with the signal's status."""

from tools.commands import *

JOB = """
    import signal

    signal.alarm(1)
    signal.pause()
"""


def main():
    up(1)
    return differs(command("submit", "--wait", "--dir", DIR, script("job.py", JOB))[0], 142)


run(main)
