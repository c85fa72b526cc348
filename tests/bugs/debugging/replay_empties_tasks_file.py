# Bug O3: fixed.
"""A task logs 50 steps to a file and raises. The user runs the `upwell replay` that the error suggests, and the log
is now empty. It should still have its 50 lines."""

import re

from tools.commands import *


@ray.remote
def train(path):
    log = open(path, "w")
    for step in range(50):
        log.write(f"step {step}\n")
    raise ValueError("the loss is not finite")


def main():
    start()
    try:
        get(train.remote(str(WORK / "train.log")))
    except ValueError as error:
        (name,) = re.findall(r"upwell replay (\w+)", str(error))
    assert until(lambda: len(lines("train.log")) == 50)
    if not CONTROL:
        command("replay", name, "--dir", DIR, "--no-debugger")
    print(f"the log has {len(lines('train.log'))} lines, expected 50")
    return len(lines("train.log")) != 50


run(main)
