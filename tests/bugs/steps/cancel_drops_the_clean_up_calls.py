# Bug S7205: fixed.
"""LOST, silent, with no fault: the calls that a cancelled task makes in its `finally` are cancelled too.

A task takes a licence from an actor, and gives it back in a `finally`, by `pool.release.remote()`. The actor is busy
with another caller for a moment. The task is cancelled with the defaults, and its `finally` runs. The call is
submitted after the cancellation, and has an ID, yet never takes effect, so the licence is gone for good. In the
control the task raises by itself.
"""

import time

from harness import CONTROL, get, ray, run, start, until


@ray.remote(num_cpus=0)
class Pool:
    taken = 0

    def acquire(self):
        self.taken += 1

    def release(self):
        self.taken -= 1

    def count(self, seconds=0):
        time.sleep(seconds)
        return self.taken


@ray.remote
def work(pool):
    ray.get(pool.acquire.remote())
    try:
        time.sleep(2)
        raise ValueError
    finally:
        pool.release.remote()


def main():
    start()
    pool = Pool.remote()
    task = work.remote(pool)
    assert until(lambda: get(pool.count.remote()))
    busy = pool.count.remote(3)
    time.sleep(0.5)
    if not CONTROL:
        ray.cancel(task)
    ray.wait([task, busy], num_returns=2)
    time.sleep(2)
    print(f"got {(taken := get(pool.count.remote()))} licence(s) still taken, expected 0")
    return taken != 0


run(main)
