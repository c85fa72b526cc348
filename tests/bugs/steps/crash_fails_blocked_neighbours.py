# Bug C5: fixed.
"""Forty tasks with max_retries=0 wait for an actor, and then one of them crashes. Others that shared its process
fail with it. Only that one should fail."""

from tools.outcomes import *


@ray.remote(num_cpus=0)
class Data:
    def load(self, ready_at):
        time.sleep(max(0, ready_at - time.time()))


@ray.remote(max_retries=0)
def trial(number, data, ready_at):
    ray.get(data.load.remote(ready_at))
    if number == 5:
        os._exit(1)
    time.sleep(2)


def main():
    ray.init(num_cpus=2)
    count, data, ready_at = 8 if CONTROL else 40, Data.remote(), time.time() + 3
    refs = [trial.remote(number, data, ready_at) for number in range(count)]
    return differs([number for number, ref in enumerate(refs) if answer(ref, 60) is not None], [5])


run(main)
