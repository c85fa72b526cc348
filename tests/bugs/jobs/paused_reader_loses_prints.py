# Bug O421: fixed.
"""A script's output goes to a pipe whose reader pauses, as a pager does, or the script is suspended. Most of what
its task prints meanwhile is dropped, and nothing says so. Right: every line comes, or beyond a limit is counted."""

import re

from tools.commands import *

SCRIPT = """
    import pathlib, sys, time
    import upwell as ray

    @ray.remote
    def simulate(count, width):
        pathlib.Path("begun").touch()
        for number in range(count):
            print("episode", number, "." * width)
        pathlib.Path("done").touch()

    ray.init(num_cpus=2)
    ray.get(simulate.remote(*map(int, sys.argv[1:])))
"""


def shown_and_counted(count, width, *, suspends):
    words = [sys.executable, script("simulate.py", SCRIPT), str(count), str(width)]
    driver = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert until((WORK / "begun").exists, 60)
    if not CONTROL:
        driver.send_signal(signal.SIGSTOP if suspends else signal.SIGCONT)
        assert until((WORK / "done").exists, 60)
        driver.send_signal(signal.SIGCONT)
    printed = driver.communicate(timeout=120)[0]
    for name in "begun", "done":
        (WORK / name).unlink()
    return printed.count(") episode "), sum(map(int, re.findall(r"upwell: warning: (\d+) lines", printed)))


def main():
    paused, suspended = shown_and_counted(200_000, 0, suspends=False), shown_and_counted(100_000, 400, suspends=True)
    return differs((paused, sum(suspended)), ((200_000, 0), 100_000))


run(main)
