# Bug C5: fixed.
"""Forty tasks each guard a `get` with `signal.alarm`. No fault. Those that are put in a blocked task's process are
not on its main thread, and raise ValueError. All should finish."""

from tools.outcomes import *


@ray.remote(num_cpus=0)
class Data:
    def load(self, ready_at):
        time.sleep(max(0, ready_at - time.time()))
        return 1


def give_up(*_):
    raise TimeoutError


@ray.remote
def job(data, ready_at):
    signal.signal(signal.SIGALRM, give_up)
    signal.alarm(100)
    try:
        return ray.get(data.load.remote(ready_at))
    finally:
        signal.alarm(0)


def main():
    ray.init(num_cpus=2)
    count, data, ready_at = 8 if CONTROL else 40, Data.remote(), time.time() + 3
    refs = [job.remote(data, ready_at) for _ in range(count)]
    return differs(outcome(lambda: sum(ray.get(refs))), count)


run(main)
