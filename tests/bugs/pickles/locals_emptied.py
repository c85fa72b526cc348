# Bug K8: fixed.
"""A background thread keeps its arguments by `settings = locals()`. A checkpoint empties that dict in the live
actor. No fault is needed. The settings should stay. The control is the same class in plain Python."""

import threading

from harness import *
from tools.checkpoints import *


class Monitor:
    def __init__(self):
        threading.Thread(target=self.poll, args=(0.2, 5), daemon=True).start()

    def poll(self, period, limit):
        self.settings = locals()
        while True:
            time.sleep(period)

    def limit(self):
        return self.settings.get("limit")

    def work(self):
        return sum(range(3_000_000))


def main():
    if CONTROL:
        monitor = Monitor()
        time.sleep(1)
        return differs(monitor.limit(), 5)
    start()
    monitor = ray.remote(Monitor).remote()
    keep_busy(monitor)
    return differs(answer(monitor.limit.remote()), 5)


run(main)
