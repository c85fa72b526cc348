# Bug F85: open, now and then.
# Symptom: "got (None, 2)"
"""A task with a GPU starts a process, which adds a line to a table and works on. The worker dies, and the process is
started again. The line should be there once."""

from harness import *
from _tools import *

import multiprocessing

pause = Pause(DIR)


@ray.remote(num_gpus=1)
def launch(table):
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(2)
    child = context.Process(target=lambda: (os.system(f"echo row >> {table}"), barrier.wait(), barrier.wait()))
    child.start()
    barrier.wait()
    pause()
    barrier.wait()
    child.join()


def main():
    start(1, 2, "--gpus", 1)
    task = launch.remote(table := folder("runs") / "table")
    pause.kill_worker()
    return differs("outcome and rows", (outcome(task), len(table.read_text().split())), (None, 1))


run(main)
