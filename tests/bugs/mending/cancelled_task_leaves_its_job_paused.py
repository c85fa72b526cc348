# Bug U7131: fixed.
"""HANG, and a WRONG listing. No fault. In a job with `--pause-on-error` one task of a batch raises and is paused.
The script takes it for a straggler after `wait(timeout=...)`, cancels it and goes on. Nothing is paused any more,
but the job stays listed as paused, and no `get` of it times out: `get(timeout=2)` of a slow task is still waiting
after 60 s. It should raise GetTimeoutError. `upwell resume` ends the state. With `--control` the straggler is only
slow, and the `get` times out.
"""

from tools.operators_cluster import *

SCRIPT = f"""
import time
import upwell as ray

@ray.remote
def rollout(seed):
    if seed == 3:
        {"time.sleep(1000)" if CONTROL else "raise ValueError('bug')"}
    time.sleep(1000 * (seed == 9))

_, stragglers = ray.wait([rollout.remote(seed) for seed in range(4)], num_returns=4, timeout=10)
for ref in stragglers:
    ray.cancel(ref)
ray.wait(stragglers, num_returns=len(stragglers))
print("cancelled", len(stragglers), flush=True)
try:
    ray.get(slow := rollout.remote(9), timeout=2)
except ray.exceptions.GetTimeoutError:
    ray.cancel(slow)
"""


def main():
    cluster = Cluster().up()
    cluster.must("submit", "--name", "job", "--pause-on-error", write("train.py", SCRIPT))
    assert until(lambda: "cancelled 1" in cluster.must("logs", "job"), 60)
    has_ended = cluster.reaches("job", "ended", seconds=60)
    print(f"the job is {cluster.state('job')}")
    return not has_ended


run(main)
