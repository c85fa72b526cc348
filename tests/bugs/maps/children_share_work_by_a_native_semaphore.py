# Bug F85: fixed.
"""Whichever of two children takes a semaphore by way of C does the one job. Their task loses its worker between two
joins, and in its replay the other child takes it. Right: one of their files says that it was done."""

from harness import *
from tools.pauses import *

import ctypes
import multiprocessing

pause = Pause(DIR)


@ray.remote
def share_out(shards):
    context = multiprocessing.get_context("fork")
    jobs = context.Semaphore(1)
    turns = [context.Event(), context.Event()]

    def work(number):
        with ray.unrecorded():
            is_replay = (shards.parent / "is_replay").exists()
        turns[number ^ is_replay].wait()
        has_job = ctypes.CDLL(None).sem_trywait(ctypes.c_void_p(jobs._semlock.handle)) == 0
        (shards / str(number)).write_text("done" if has_job else "idle")
        turns[1].set()

    children = [context.Process(target=work, args=(number,)) for number in range(2)]
    for child in children:
        child.start()
    turns[0].set()
    children[1].join()
    with ray.unrecorded():
        (shards.parent / "is_replay").touch()
    pause()
    children[0].join()


def main():
    start(1)
    task = share_out.remote(shards := folder("shards"))
    pause.kill_worker()
    return differs("jobs", outcome(task) or sorted(path.read_text() for path in shards.iterdir()), ["done", "idle"])


run(main)
