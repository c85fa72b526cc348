# Bug C1708: fixed.
"""A driver forks a child and gives it a `Queue` and a ref. Any use raised `ValueError`.
The child and its own child should each put the value in the queue."""

from tools.projects import *

SCRIPT = """
    import multiprocessing, sys
    import upwell
    from upwell.util.queue import Queue

    double = upwell.remote(lambda it: 2 * it)

    def fork(*args):
        child = multiprocessing.get_context("fork").Process(target=produce, args=args)
        child.start()
        child.join()

    def produce(queue, ref, depth):
        if depth == 2 and sys.argv[1] != "local":
            upwell.init(sys.argv[1])
        queue.put(upwell.get([ref, double.remote(ref)]))
        if upwell.get(named.qsize.remote()) == 1:
            fork(queue, ref, 2)

    upwell.init(sys.argv[1])
    queue, ref = Queue(actor_options={"name": "queue"}), upwell.put(7)
    named = upwell.get_actor("queue")
    fork(queue, ref, 1)
    print(queue.get_nowait_batch(len(queue)))
"""


def main():
    got = [last_line(project({"main.py": SCRIPT}), address) for address in ("local", up())]
    return differs(got, ["[[7, 14], [7, 14]]"] * 2)


run(main)
