# Bug A4: fixed.
"""All of a node's workers are killed at one stroke, as when their cgroup runs out of memory. Each running task is
handed to one dead worker after another, and is charged for each, until it fails. Right: one kill costs one of its
three retries."""

from tools.crashes import *


@ray.remote
def simulate(seconds):
    time.sleep(seconds)
    return "done"


def main():
    ray.init(num_cpus=16, log_to_driver=False)
    got = []
    for _ in range(6):
        get([simulate.remote(0.2) for _ in range(16)])
        refs = [simulate.remote(1.5) for _ in range(3)]
        wait_for(lambda: len(workers("simulate")) == 3)
        time.sleep(0.5)
        crash(workers("simulate") + workers("idle"))
        got += [outcome(ref) for ref in refs]
    failed = [result for result in got if result != "done"]
    print(f"got {len(failed)} failures in {len(got)} tasks that were killed once each, expected none", *failed[:1])
    return failed


run(main)
