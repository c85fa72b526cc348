# Bug C3: fixed.
"""A driver that is connected to a cluster submits from a `multiprocessing` child. No fault. `remote()` returns an
ID, but the child has silently started a private node, which ends with it. The task should run, or else `remote()`
should refuse."""

from tools.outcomes import *

import multiprocessing
from pathlib import Path


@ray.remote
def export(path):
    time.sleep(2)
    Path(path).write_text("done")


def submit(path, accepted):
    print("submitted", export.remote(path).hex())
    accepted.set()


def main():
    start(3, 2)
    context, path = multiprocessing.get_context("fork"), Path(DIR, "export.txt")
    accepted = context.Event()
    child = (threading.Thread if CONTROL else context.Process)(target=submit, args=(str(path), accepted))
    child.start()
    child.join(60)
    deadline = time.time() + 10
    while accepted.is_set() and not path.exists() and time.time() < deadline:
        time.sleep(0.1)
    fate = "was accepted and never ran" if accepted.is_set() and not path.exists() else "ran or was refused"
    return differs(f"a task that {fate}", "a task that ran or was refused")


run(main)
