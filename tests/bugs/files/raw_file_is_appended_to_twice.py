# Bug F79: open.
"""A task appends a line by `io.FileIO`, makes a call, and loses its worker. The line is there twice."""

import io

from harness import *
from _tools import *

pause = Pause(DIR)


@ray.remote
def note(path, ledger):
    with io.FileIO(path, "a") as file:
        file.write(b"line\n")
    ray.get(ledger.add.remote("noted"))
    pause()


def main():
    start(1)
    path = folder("logs") / "notes"
    task = note.remote(path, Ledger.remote())
    pause.kill_worker()
    get(task)
    return differs("lines", path.read_text(), "line\n")


run(main)
