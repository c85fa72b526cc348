# Bug O16: fixed.
"""A submitted script prints its progress, and crashes each time. `upwell wait` then shows none of it. It should."""

from tools.commands import *


def main():
    up(1)
    job = command("submit", "--dir", DIR, script("job.py", "import os\nprint('epoch 1')\nos.abort()"))[1].strip()
    command("wait", job, "--dir", DIR)
    return differs(command("wait", job, "--dir", DIR)[1], "epoch 1\n")


run(main)
