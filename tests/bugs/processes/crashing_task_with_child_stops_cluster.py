# Bug C11: fixed.
"""A task starts a helper process and then crashes, so it is retried. Each node that it ran on freezes for good,
until the cluster has no majority. The task should fail with WorkerCrashedError, and other work should go on."""

from tools.outcomes import *


@ray.remote(scheduling_strategy="SPREAD")
def render():
    if not CONTROL:
        subprocess.Popen(["sleep", "1000"])  # an X server, say
    os._exit(1)


@ray.remote(scheduling_strategy="SPREAD")
def double(x):
    return 2 * x


def main():
    start(3, 2)
    print("the task:", answer(render.remote(), 15))
    return differs(outcome(lambda: sum(ray.get([double.remote(x) for x in range(6)])), 15), 30)


run(main)
