# Bug C2: open.
"""A function captures a ref, and its task leaves a thread that reads it later. The driver drops both. No fault. The
thread gets ObjectExpiredError. It should get the value."""

from _tools import *

import gc
import threading

GO, SEEN = Path(DIR, "go"), Path(DIR, "seen")


def launch():
    ref = ray.put(5)

    def read_later():
        while not GO.exists():
            time.sleep(0.05)
        SEEN.write_text(str(ref.future().exception() or ray.get(ref)))

    get(ray.remote(lambda: threading.Thread(target=read_later).start()).remote())
    return CONTROL and ref


def main():
    ray.init(num_cpus=2)
    _kept = launch()
    gc.collect()
    time.sleep(3)
    GO.touch()
    return differs(until(lambda: SEEN.exists() and SEEN.read_text()), "5")


run(main)
