# Bug G2: fixed.
"""Tasks poll a queue with a timeout, and their node dies, with the queue. How long each had left to wait came from a
clock that is not recorded, so their re-runs differ. Each item should be read once."""

from tools.placement import *

from upwell.util.queue import Empty, Queue


def consume(queue):
    items = []
    while True:
        with contextlib.suppress(Empty):
            if (item := queue.get(timeout=0.02)) is None:
                return items
            items.append(item)


def main():
    start(3, 2)
    there = {"scheduling_strategy": on(node := another_node())}
    queue = Queue(actor_options=there)
    kinds = {"on_divergence": "fail"}, {"deterministic": True}
    readers = [ray.remote(**kind, **there)(consume).remote(queue) for kind in kinds]
    for item in range(100):
        queue.put(item)
        time.sleep(0.03)
        if item == 60:
            kill(node)
    queue.put_nowait_batch([None, None])
    return differs(outcome(lambda: sorted(item for items in ray.get(readers) for item in items), 60), list(range(100)))


run(main)
