# Bug F34: fixed.
"""A task starts a `multiprocessing.Process` that appends a line, joins it, and loses its worker. Its replay starts that
again. Right: one line."""

from harness import *
from tools.pauses import *

import multiprocessing

pause = Pause(DIR)


@ray.remote
def render(path, ledger):
    def append():
        with open(path, "a") as file:
            file.write("frame\n")

    child = multiprocessing.get_context("fork").Process(target=append)
    child.start()
    child.join()
    ray.get(ledger.add.remote(child.exitcode))
    pause()


def main():
    start()
    path = folder("video") / "frames"
    task = render.remote(path, Ledger.remote())
    pause.kill_worker()
    return differs("lines", outcome(task) or path.read_text(), "frame\n")


run(main)
