# Bug O7066: fixed.
"""A driver raises a counter while its node's machine dies. The driver goes on, but the counts of those seconds are
gone. Takes: one ordinary fault. Seen: 600 calls of `inc()` in 6 s. The node falls silent half way, as a dead machine
does. The total is about 300. No warning is of that. Right: 600, as for a task or an actor.
"""

from tools.job_listings import *
from upwell.util.metrics import Counter


def main():
    start(3, 2)
    steps, node = Counter("steps"), ray.get_runtime_context().get_node_id()
    for number in range(600):
        steps.inc()
        time.sleep(0.01)
        for process in family(node) if number == 300 and not CONTROL else ():
            process.suspend()
    kill(node)
    get(ray.remote(lambda: None).remote())
    time.sleep(8)
    print(f"600 were counted, and `upwell list metrics` has {(total := counter('steps')):.0f}")
    return total != 600


run(main)
