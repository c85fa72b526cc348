# Bug F85: fixed.
"""Whichever of two children takes a semaphore, or reads a bare pipe, does the one job. Their task loses its worker
between two joins, and in its replay the other child takes it. Right: one of their files says that the job was done."""

from harness import *
from tools.pauses import *

import multiprocessing

context = multiprocessing.get_context("fork")


def by_semaphore():
    job = context.Semaphore()
    return lambda: job.acquire(False)


def by_pipe():
    reader, writer = os.pipe()
    os.write(writer, b"job")
    os.close(writer)
    return lambda: open(reader, "rb").read()


def by_empty_queue():
    (jobs := context.SimpleQueue()).put("job")
    return lambda: not jobs.empty() and jobs.get()


@ray.remote
def share_out(shards, source, pause):
    take, turns = source(), [context.Event(), context.Event()]

    def work(number):
        with ray.unrecorded():
            is_replay = (shards / "is_replay").exists()
        turns[number ^ is_replay].wait()
        (shards / str(number)).write_text("done" if take() else "idle")
        turns[1].set()

    children = [context.Process(target=work, args=(number,)) for number in range(2)]
    for child in children:
        child.start()
    turns[0].set()
    children[1].join()
    with ray.unrecorded():
        (shards / "is_replay").touch()
    pause()
    children[0].join()


def main():
    start(1)
    jobs = []
    for source in by_semaphore, by_pipe, by_empty_queue:
        task = share_out.remote(shards := folder(source.__name__), source, pause := Pause(shards))
        pause.kill_worker()
        jobs.append(outcome(task) or sorted((shards / name).read_text() for name in "01"))
    return differs("jobs", jobs, [["done", "idle"]] * 3)


run(main)
