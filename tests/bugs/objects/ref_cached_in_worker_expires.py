# Bug C2: fixed.
"""A task puts a table once for each worker, and keeps the ref in a global for later tasks. No fault. The next task
on that worker gets ObjectExpiredError. A ref that is still held should stay readable."""

from tools.outcomes import *

CACHE = {}


@ray.remote
def look_up(index):
    if CONTROL or "table" not in CACHE:
        CACHE["table"] = ray.put(np.arange(100_000))
    return int(ray.get(CACHE["table"])[index])


def main():
    ray.init(num_cpus=1)
    got = []
    for index in range(3):
        got.append(answer(look_up.remote(index)))
        time.sleep(0.5)
    return differs(got, [0, 1, 2])


run(main)
