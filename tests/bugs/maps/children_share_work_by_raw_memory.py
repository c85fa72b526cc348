# Bug F85: fixed.
"""Two children each take a job by a counter in raw shared memory, and write it to a file. Their task loses its worker
between two joins, and its replay gives them each other's jobs. Right: the files have both jobs."""

from harness import *
from tools.pauses import *

import multiprocessing

pause = Pause(DIR)


@ray.remote
def share_out(shards):
    context = multiprocessing.get_context("fork")
    counter, turns = context.RawValue("i"), [context.Event(), context.Event()]

    def work(number):
        with ray.unrecorded():
            is_replay = (shards.parent / "is_replay").exists()
        turns[number ^ is_replay].wait()
        counter.value += 1
        (shards / str(number)).write_text(str(counter.value))
        turns[1].set()

    children = [context.Process(target=work, args=(number,)) for number in range(2)]
    for child in children:
        child.start()
    turns[0].set()
    children[0].join()
    with ray.unrecorded():
        (shards.parent / "is_replay").touch()
    pause()
    children[1].join()


def main():
    start()
    task = share_out.remote(shards := folder("shards"))
    pause.kill_worker()
    return differs("jobs", outcome(task) or sorted(path.read_text() for path in shards.iterdir()), ["1", "2"])


run(main)
