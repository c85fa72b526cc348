# Bug K256: fixed.
"""An actor has a log open, and a cleanup with a number that happens to be that descriptor's. It had no pickle."""

import atexit

from harness import *
from tools.checkpoints import *


@ray.remote(checkpoint="pickle")
class Counter:
    def __init__(self, path):
        self.log = open(path, "a")  # noqa: SIM115
        atexit.register(abs, 1 if CONTROL else self.log.fileno())

    def work(self):
        time.sleep(0.01)


def main():
    start()
    counter = Counter.remote(f"{DIR}/log")

    def is_pickled():
        get([counter.work.remote() for _ in range(20)])
        return json.loads(cli("list", "actors", "--json"))[0]["restores_from"] == "pickle"

    return differs(until(is_pickled, 20), True)


run(main)
