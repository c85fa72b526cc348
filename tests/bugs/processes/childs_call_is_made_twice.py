# Bug C1708: open.
# Symptom: "got ('NondeterminismError', 1),"
"""A task's forked child puts an item in a `Queue`, and is still running when the task is killed. It put the item
again, and now the task raises. Right: the task ends, and the item is there once."""

from tools.projects import *
import multiprocessing
from upwell.util.queue import Queue

GO = Path(DIR, "go")


def put(queue):
    queue.put(0)
    until(GO.exists, 200)


@ray.remote
def produce(queue):
    Path(DIR, "pid").write_text(str(os.getpid()))
    (child := multiprocessing.get_context("fork").Process(target=put, args=(queue,))).start()
    child.join()


def main():
    start(1, 2, "--copies", 1)
    ref = produce.remote(queue := Queue())
    assert until(queue.qsize, 100)
    if not CONTROL:
        os.kill(int(Path(DIR, "pid").read_text()), signal.SIGKILL)
    GO.touch()
    ending = outcome(lambda: get(ref, 100), 110)
    return differs((ending and ending.partition(":")[0], queue.qsize()), (None, 1))


run(main)
