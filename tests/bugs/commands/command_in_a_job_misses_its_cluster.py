# Bug O14: open.
"""A submitted script runs `upwell submit`, on a cluster that is not in the usual folder. That finds no cluster. It
should use the job's."""

from _tools import *

JOB = """
    import subprocess, sys

    subprocess.run([sys.argv[1], "submit", "--wait", "inner.py"])
"""


def main():
    up(1)
    script("inner.py", "print('inner')")
    return differs(command("submit", "--wait", "--dir", DIR, script("job.py", JOB), UPWELL)[1], "inner\n")


run(main)
