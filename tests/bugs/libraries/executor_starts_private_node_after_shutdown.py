# Bug C1100: fixed.
"""P1 and `init(address)`: what a program submits to a cluster is saved there. No fault.

A script leaves `with upwell.init(address):` by an error, while an `Executor` still has calls waiting. It then tries
again with `init(address, ignore_reinit_error=True)`. Meanwhile Upwell's own thread has silently started a private
node for the waiting calls, so that `init` does nothing, and all the rest of the program runs on one unreplicated
node. A plain `init(address)` raises "called init twice". In the control no call is waiting."""

from tools.projects import *

import contextlib

from upwell.util.executor import Executor


def main():
    address = up(3, 1)
    with contextlib.suppress(ZeroDivisionError), ray.init(address):
        executor = Executor(2)
        for _ in range(2 if CONTROL else 8):
            executor.submit(time.sleep, 1)
        1 / 0
    time.sleep(2)
    ray.init(address, ignore_reinit_error=True)
    return differs(f"{len(ray.nodes())} node(s)", "3 node(s)")


run(main)
