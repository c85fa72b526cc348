# Bug F85: fixed.
"""Two children take their work from one queue, and add a line each to a table. Their task loses its worker once both
have ended, and its replay has them do it all again. Right: the table has each line once."""

from harness import *
from tools.pauses import *

import multiprocessing

pause = Pause(DIR)


@ray.remote
def share_out(table):
    context = multiprocessing.get_context("fork")
    jobs = context.SimpleQueue()

    def work():
        with open(table, "a") as file:
            print(jobs.get(), file=file)

    children = [context.Process(target=work) for _ in range(2)]
    for child in children:
        child.start()
    for number in range(2):
        jobs.put(number)
    for child in children:
        child.join()
    pause()


def main():
    start(1)
    task = share_out.remote(table := folder("runs") / "table")
    pause.kill_worker()
    return differs("lines", outcome(task) or sorted(table.read_text().split()), ["0", "1"])


run(main)
