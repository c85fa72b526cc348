# Bug C4: fixed.
"""Ctrl-C lands while `ref.future()` starts the thread that completes futures. No fault. Now and then `threading` drops
the interrupt, or raises `RuntimeError` in its place. Each press should be a `KeyboardInterrupt`."""

from tools.outcomes import *

import random


def main():
    ray.init(num_cpus=1)
    sys.modules["upwell._core.ref_futures"]._IDLE_LIFETIME_S = 0  # As if the user paused before each press.
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    ref, deadline = ray.put(1), time.monotonic() + 15
    while time.monotonic() < deadline:
        try:
            signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-5, 2e-4))
            None if CONTROL else ref.future()
            for _ in range(500):
                time.sleep(0.01)
            return differs("no interrupt", "KeyboardInterrupt")
        except KeyboardInterrupt:
            time.sleep(0.001)
    return differs(outcome(lambda: ray.put(7).future().result()), 7)


run(main)
