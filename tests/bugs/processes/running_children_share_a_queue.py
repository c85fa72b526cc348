# Bug F85: fixed.
"""Three children take their work from one queue, and add a line to a table for each piece. Their worker keeps dying
while they are at it, and they all began again. Right: the table has each line once."""

from tools.kill_storm import *

import multiprocessing


def share_out():
    context = multiprocessing.get_context("fork")
    jobs = context.SimpleQueue()

    def work():
        for number in iter(jobs.get, None):
            with open("table", "a") as file:
                print(number, file=file)

    for number in (*range(ROWS), None, None, None):
        jobs.put(number)
    children = [context.Process(target=work) for _ in range(3)]
    for child in children:
        child.start()
    for child in children:
        child.join()
    return [child.exitcode for child in children]


def main():
    start(1)
    statuses, rows = through_deaths("queue", share_out)
    return differs("outcome", (statuses, sorted(map(int, rows))), ([0] * 3, [*range(ROWS)]))


run(main)
