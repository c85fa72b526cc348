# Bug F85: open.
# Symptom: "got ('NondeterminismError', 1)"
"""A task with a GPU starts a process, which adds a line to a table and works on. The worker dies, and the process is
started again, so the task raises ahead of the line. It should go on."""

from harness import *
from tools.pauses import *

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
    error = outcome(task)
    return differs("outcome and rows", (error and error.partition(":")[0], len(table.read_text().split())), (None, 1))


run(main)
