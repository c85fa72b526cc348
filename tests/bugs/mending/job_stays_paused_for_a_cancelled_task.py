# Bug U7130: fixed.
"""HANG, with no fault. A job with `--pause-on-error` gives its evaluations five seconds, and cancels those that are
late. One had raised, and so was paused. Later the script has a `get` with a timeout of two seconds. Seen: nothing
waits any more, and the script runs on. But the job is listed as paused for good, and no `get` of it ever times out
again. Right: the job runs, and the timeout is raised. In the control the late evaluation is only slow.
"""

from tools.job_projects import *

TRAIN = f"""
    import time
    import ray

    @ray.remote
    def evaluate(seed):
        time.sleep(1000 * (seed == 0 and {CONTROL}))
        return 1 / seed

    @ray.remote
    def ask_the_robot():
        time.sleep(1000)

    done, late = ray.wait([evaluate.remote(seed) for seed in range(4)], num_returns=4, timeout=5)
    for ref in late:
        ray.cancel(ref, force=True)
    try:
        ray.get(ask_the_robot.remote(), timeout=2)
    except ray.exceptions.GetTimeoutError:
        print("timed out")
"""


def main():
    begin(train=TRAIN)
    submit("run", "--pause-on-error")
    status, _ = command("wait", "run", timeout=45, show=False)
    command("list", "tasks")
    print("the job is", job("run")["state"], "and its exit status", status)
    return status != 0


run(main)
