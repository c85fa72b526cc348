# Bug A4: open, now and then.
"""A node's workers are listed, and then killed one after another. A task's retry begins on one whose turn has yet to
come, and is charged again, until the task fails. Right: one such sweep costs one of its three retries."""

from _tools import *


@ray.remote
def simulate(seconds):
    time.sleep(seconds)
    return "done"


def main():
    ray.init(num_cpus=6, log_to_driver=False)
    get([simulate.remote(1) for _ in range(6)])
    task = simulate.remote(3)
    wait_for(lambda: workers("simulate"))
    listed = workers("simulate") + workers("idle")
    for _ in range(4):
        time.sleep(0.3)
        crash([worker for worker in workers("simulate") if worker in listed])
    result = outcome(task)
    print(f"got {result}, expected done")
    return result != "done"


run(main)
