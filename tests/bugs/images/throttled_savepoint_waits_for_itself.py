# Bug B5801: fixed.
"""Tasks with threads make calls while their program is being held back. No fault. The thread that wrote a savepoint
asked its node for room, behind a call that was waiting for that savepoint. Right: every task ends."""

from harness import *

import threading
from concurrent.futures import ThreadPoolExecutor

from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

TASKS, CALLS, PATIENCE_S = 4, 60, 90


@ray.remote(num_cpus=0)
class Sink:
    def add(self, seconds=0):
        time.sleep(seconds)


@ray.remote(max_calls=1)
def feed(sink):
    for number in range(CALLS):
        if number == 4:  # Its savepoint then needs more than its first output snapshot, so other machines are asked.
            __import__("sqlite3")
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(abs, range(2)))
        ray.get(sink.add.remote())
        time.sleep(0.03)


def flood(sink):
    while not CONTROL:
        sink.add.remote(0.01)
        time.sleep(0.004)


def main():
    start()
    threading.Thread(target=flood, args=(Sink.remote(),), daemon=True).start()
    assert CONTROL or until(lambda: "held back" in Path(DIR, "run/node-1.log").read_text(), 60)
    here = NodeAffinitySchedulingStrategy(ray.get_runtime_context().get_node_id(), soft=False)
    sink, task = Sink.remote(), feed.options(scheduling_strategy=here)
    for number in range(TASKS):
        if not (ended := ray.wait([task.remote(sink)], timeout=PATIENCE_S)[0]):
            return differs(number, TASKS)
        get(ended)
    return False


run(main)
