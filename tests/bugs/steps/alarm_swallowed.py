# Bug K9: fixed.
"""A long task gives each trial 3 ms by SIGALRM. An alarm that rings in the snapshot code is swallowed there, and
that trial runs on. No fault is needed. Every trial should be stopped. The control is plain Python."""

from harness import *
from tools.checkpoints import *


def expire(*_):
    raise TimeoutError


def search(seconds):
    signal.signal(signal.SIGALRM, expire)
    overruns = 0
    while time.process_time() < seconds:
        try:
            signal.setitimer(signal.ITIMER_REAL, 0.003)
            for _ in range(1_000_000):
                sum(range(100))
            overruns += 1
        except TimeoutError:
            pass
    return overruns


def main():
    if CONTROL:
        return differs(f"{search(18)} overruns", "0 overruns")
    start()
    return differs(f"{answer(ray.remote(search).remote(18), 150)} overruns", "0 overruns")


run(main)
