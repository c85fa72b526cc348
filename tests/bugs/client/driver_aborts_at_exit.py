# Bug C18: fixed.
"""A script has a daemon thread that prefetches batches, and reaches its end. No fault. The process dies of SIGABRT
as it exits, so its job counts as failed. It should exit with 0."""

from tools.outcomes import *

DRIVER = """
    import sys, threading, time
    import upwell as ray

    class Sample:
        def __init__(self, number):
            self.number = number

        def __setstate__(self, state):
            self.__dict__.update(state, features=[x * x for x in range(2000)])

    @ray.remote
    def load():
        return [Sample(number) for number in range(2000)]

    def prefetch():
        while True:
            ray.get(batch)

    ray.init(address=sys.argv[1])
    batch = load.remote()
    ray.get(batch)
    if sys.argv[2] == "prefetch":
        threading.Thread(target=prefetch, daemon=True).start()
    time.sleep(0.3)
"""


def main():
    address = up(3, 2)
    endings = [script(DRIVER, address, "plain" if CONTROL else "prefetch") for _ in range(5)]
    print(next((ended.stderr[-300:] for ended in endings if ended.returncode), ""))
    return differs([ended.returncode for ended in endings], [0] * 5)


run(main)
