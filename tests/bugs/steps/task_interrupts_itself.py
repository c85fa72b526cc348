# Bug R6: fixed.
"""A task limits a computation with a timer that interrupts its main thread. No fault. `interrupt_main` does nothing,
so it never ends, and a SIGINT of its own kills its worker. Each should raise `KeyboardInterrupt`."""

from tools.tallies import *

import _thread
import threading


@ray.remote(max_retries=0)
def limited(interrupt):
    try:
        threading.Timer(0.1, interrupt).start()
        while True:
            time.sleep(0.01)
    except KeyboardInterrupt:
        return "interrupted"


def main():
    ray.init(num_cpus=2)
    ways = lambda: _thread.interrupt_main(), lambda: os.kill(os.getpid(), signal.SIGINT)
    return differs(get([limited.remote(way) for way in ways], 20), ["interrupted"] * 2)


run(main)
