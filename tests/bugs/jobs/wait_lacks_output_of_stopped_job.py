# Bug O16: fixed.
"""A submitted script prints its progress, and is stopped. `upwell wait` then shows none of it. It should."""

from tools.commands import *

JOB = """
    import os, time

    print("epoch 1")
    os.mkdir("printed")
    while not os.path.exists("go"):
        time.sleep(0.1)
"""


def main():
    up(1)
    job = command("submit", "--dir", DIR, script("job.py", JOB))[1].strip()
    assert until((WORK / "printed").exists)
    (WORK / "go").touch() if CONTROL else command("stop", job, "--dir", DIR)
    return differs(command("wait", job, "--dir", DIR)[1], "epoch 1\n")


run(main)
