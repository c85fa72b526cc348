# Bug R7167: fixed.
"""ERROR in place of a result. It takes one ordinary fault: a node dies, at a moment that about one such task in
twelve is open to.
"""

import queue
import threading

from tools.booting_nodes import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@ray.remote(num_cpus=0)
def reward(number):
    return number


def watch(refs, log):
    while (ref := refs.get()) is not None:
        os.write(log, b"reward %d\n" % ray.get(ref))


@ray.remote(num_cpus=0)
def rollout(daemon):
    log = os.open(f"{DIR}/trace", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    queues = [queue.SimpleQueue() for _ in range(3)]
    threads = [threading.Thread(target=watch, args=(refs, log), daemon=daemon) for refs in queues]
    for thread in threads:
        thread.start()
    for number in range(10):
        step = reward.remote(number)
        queues[number % 3].put(reward.remote(number))
        os.write(log, b"step %d\n" % ray.get(step))
    for refs, thread in zip(queues, threads):
        refs.put(None)
        thread.join()


def main():
    nodes = cluster(4)
    ray.init(address=f"{nodes[0].ip}:7733")
    there = rollout.options(scheduling_strategy=NodeAffinitySchedulingStrategy(nodes[3].id, soft=True))
    errors, tasks, end = 0, 0, time.monotonic() + 90
    for seconds in (1, 2, 1.5, 0.7, 0.4) * 3:
        refs = [there.remote(not CONTROL) for _ in range(12)]
        time.sleep(seconds)
        nodes[3].kill()
        nodes[3].start()
        for ref in refs:
            try:
                get(ref, 60)
            except ray.exceptions.NondeterminismError:
                errors += 1
        tasks += len(refs)
        if errors or time.monotonic() > end:
            break
        wait_until(lambda: is_whole(4), 20)
    print(f"{errors} of {tasks} tasks raised NondeterminismError")
    return errors


run(main)
