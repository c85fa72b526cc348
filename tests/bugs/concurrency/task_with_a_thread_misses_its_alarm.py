# Bug R7166: fixed.
"""HANG; no fault. A task limits a wait for its pool's thread by `signal.setitimer`. Some of the alarms are not
handled until the wait ends by itself, so a wait with no timeout never ends. Right: every one is handled at once.
With `--control` the same function runs in the driver.
"""

from harness import *

import threading
from concurrent.futures import ThreadPoolExecutor


def count_missed_alarms():
    def give_up(*_):
        raise InterruptedError

    def simulate():
        while not stop.is_set():
            sum(range(100_000))

    signal.signal(signal.SIGALRM, give_up)
    stop, missed = threading.Event(), 0
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(simulate)
        for n in range(30):
            began = time.monotonic()
            try:
                signal.setitimer(signal.ITIMER_REAL, 0.1 + 0.001 * n)
                future.exception(timeout=2)
            except (InterruptedError, TimeoutError):
                missed += time.monotonic() - began > 1.9
        stop.set()
    return missed


def main():
    start()
    missed = count_missed_alarms() if CONTROL else get(ray.remote(count_missed_alarms).remote(), 120)
    print(f"{missed} of 30 alarms were not handled until the wait had ended")
    return missed


run(main)
