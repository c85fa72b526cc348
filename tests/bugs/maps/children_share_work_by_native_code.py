# Bug F85: fixed.
"""Whichever of two children reads a pipe by way of C does the one job. Their task loses its worker between two joins,
and in its replay the other child reads it. Right: one of their files says that the job was done."""

from harness import *
from tools.pauses import *

import ctypes
import multiprocessing

pause = Pause(DIR)


@ray.remote
def share_out(shards):
    context, (reader, writer) = multiprocessing.get_context("fork"), os.pipe()
    os.write(writer, b"j")
    os.close(writer)
    turns = [context.Event(), context.Event()]

    def work(number):
        with ray.unrecorded():
            is_replay = (shards.parent / "is_replay").exists()
        turns[number ^ is_replay].wait()
        has_job = ctypes.CDLL(None).read(reader, ctypes.create_string_buffer(1), 1)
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
