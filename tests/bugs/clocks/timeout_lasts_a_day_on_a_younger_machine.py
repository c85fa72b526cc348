# Bug U1410: fixed.
"""A task waits in Queue.get with a timeout, and goes on from its snapshot on a machine that was booted a day later. It
waited for that day."""

import queue
import threading

from tools.moves import *


@ray.remote(num_cpus=0)
def rollout(number):
    Path(SHARED, f"rollout{number}").touch()
    return number


@ray.remote
def collect():
    arrivals, results = queue.Queue(), []

    def fetch():
        for number in range(3):
            time.sleep(0.5)
            arrivals.put(ray.get(rollout.remote(number)))
        time.sleep(0.5)
        rollout.remote("s-done")

    threading.Thread(target=fetch).start()
    with contextlib.suppress(queue.Empty):
        while True:
            results.append(arrivals.get(timeout=8))
    return results


def main():
    if not CONTROL:
        prefixes[2] = "unshare --time --monotonic 86400 --boottime 86400".split()
    machines()
    ref = collect.options(**on(2)).remote()
    until(Path(SHARED, "rollouts-done").exists)
    kill_machine(2, always=True)
    print("the result is", result := outcome(ref))
    return result != [0, 1, 2]


run(main)
