# Bug O16: fixed.
"""A submitted script prints its progress, and is killed each time, as for lack of memory. `upwell submit --wait` shows
none of it. It should. A job that ends should leave no file behind."""

from tools.commands import *

JOB = """
    import os, time

    print("epoch 1")
    time.sleep(0.2)
    os.kill(os.getpid(), 9)
"""


def main():
    up(1)
    assert command("submit", "--wait", "--dir", DIR, script("fine.py", "print('fine')"))[1] == "fine\n"
    left = list(WORK.glob("tmp/upwell-output-*/*"))
    return differs((*command("submit", "--wait", "--dir", DIR, script("job.py", JOB))[:2], left), (1, "epoch 1\n", []))


run(main)
