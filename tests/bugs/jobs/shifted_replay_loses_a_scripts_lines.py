# Bug O7603: fixed.
"""A submitted script's library prints a banner only the first time, as one that compiles and caches a kernel does. The
script's node dies, and its replay is that much shorter. As many bytes of what it goes on to print are in no log.
Right: each line once. With `--control` there is no banner.
"""

from tools.job_listings import *

SCRIPT = """
import os, sys, time, upwell
with upwell.unrecorded(saves=False):
    if sys.argv[1] == "True" and not os.path.exists("cache"):
        os.mkdir("cache")
        os.write(1, b"compiling a kernel, which takes a while\\n")
for step in range(12):
    print("step", step, flush=True)
    time.sleep(0.5)
"""


def main():
    up(3, 2)
    submit("train", SCRIPT, arguments=[not CONTROL])
    until(lambda: "step 3" in logs("train"))
    kill(job("train")["node"])
    assert command("wait", "train").returncode == 0
    return differs([it for it in logs("train") if "compiling" not in it], [f"step {step}" for step in range(12)])


run(main)
