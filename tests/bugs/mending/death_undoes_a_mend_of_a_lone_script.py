# Bug U7117: fixed.
"""WRONG answer, after one ordinary fault. A script that trains by itself, as CleanRL's do, raises at step 5. It is
mended by `--reload`, which also changes its function `rate`. Its node dies at step 7, before its next savepoint.
Seen: the recovered script has the old `rate` for good. Its weight falls from 305 to 9 between two lines of its log,
and nothing is said. Right: it ends at 505. The control kills nothing.
"""

from tools.job_projects import *

TRAIN = """
    import os, time

    def rate():
        return 1

    weight = 0
    for step in range(10):
        assert step != 5
        weight += rate()
        with open("$OUT/log", "a") as file:
            print(weight, file=file)
        while step == 7 and not os.path.exists("$OUT/go"):
            time.sleep(0.1)
    print("weight", weight)
"""


def main():
    begin(train=TRAIN)
    submit("run", "--pause-on-error")
    assert reaches("run", "paused")
    edit("train.py", "assert step != 5", "pass")
    edit("train.py", "return 1", "return 100")
    assert command("resume", "run", "--reload")[0] == 0
    assert until(lambda: len(lines("log")) == 8)
    kill(job("run")["node"])
    open(f"{OUT}/go", "w").close()
    last = command("wait", "run", show=False)[1].splitlines()[-1]
    print(last, "expected 505; log:", *lines("log"))
    return last != "weight 505"


run(main)
