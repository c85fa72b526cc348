# Bug S4555: fixed.
# It needs cgroup v1.
"""One task needs more memory than a pod has, and the kernel then kills the whole container. That cost the task no
retry, so it killed pod after pod. Right: it raises, and no pod is lost. The control has the kernel kill one process."""

import contextlib

from tools.pod_cgroups import Pods
from tools.node_costs import *


@ray.remote(max_retries=0)
def load_episodes():
    episodes = []
    for _ in range(100):
        episodes.append(np.ones(2 << 20))
        time.sleep(0.03)
    return len(episodes)


@ray.remote(num_cpus=1)
class Learner:
    def ping(self):
        pass


def attempt(ref):
    try:
        return get(ref)
    except ray.exceptions.RayError as error:
        return type(error).__name__


def main():
    nodes = form(5, "--cpus", 1, "--store-bytes", 50 << 20)
    get([ray.remote(lambda: None).options(**node.pin).remote() for node in nodes])
    learner = Learner.options(**nodes[0].pin).remote()  # It keeps the task off the script's own node.
    get(learner.ping.remote())
    with contextlib.closing(Pods(nodes, 500, is_killed_whole=not CONTROL)) as pods:
        time.sleep(2)  # A node looks every second for the group that it is in.
        ref = load_episodes.remote()
        until(lambda: pods.is_any_full() or ray.wait([ref], timeout=0)[0], 100)
        outcome = "a pod is killed" if pods.is_any_full() else attempt(ref)
    return differs(outcome, "OutOfMemoryError")


run(main)
