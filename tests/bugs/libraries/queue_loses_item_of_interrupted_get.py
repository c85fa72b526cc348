# Bug C1703: fixed.
"""An alarm interrupts `Queue.get` while a node's death delays the call's save, and the reader tries again. The item
was lost. With `--batch` the items of `get_nowait_batch` went back in reverse. All should come once, in order."""

from tools.projects import *

from upwell.util.queue import Queue
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

BATCH = "--batch" in sys.argv


def main():
    start()
    node = next(it["NodeID"] for it in ray.nodes() if it["NodeID"] != ray.get_runtime_context().get_node_id())
    queue = Queue(actor_options={"scheduling_strategy": NodeAffinitySchedulingStrategy(node, soft=True)})
    queue.put_nowait_batch(range(8))
    if not BATCH:
        kill(node)
    elif not CONTROL:
        pid = get(queue.actor.__ray_call__.remote(lambda _: os.getpid()))
        os.kill(pid, signal.SIGSTOP)
        threading.Timer(2, os.kill, (pid, signal.SIGCONT)).start()

    def time_out(*_):
        raise TimeoutError

    signal.signal(signal.SIGALRM, time_out)
    signal.setitimer(signal.ITIMER_REAL, 10 if CONTROL else 1 if BATCH else 0.05)
    got = []
    try:
        got += queue.get_nowait_batch(5) if BATCH else [queue.get()]
    except TimeoutError:
        print("timed out")
    signal.alarm(0)
    while not queue.empty():
        got.append(queue.get())
    return differs(got, list(range(8)))


run(main)
