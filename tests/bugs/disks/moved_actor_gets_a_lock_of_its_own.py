# Bug F1533: fixed.
"""Actors on one machine take turns by a lock file there. One that a recovery has brought got a file of its own."""

import fcntl

from tools.moves import *


@ray.remote
class Simulator:
    def __init__(self, name):
        Path(OWN, f"{name}.cfg").write_text(name)

    def try_lock(self):
        self.lock = open(f"{OWN}/device.lock", "w")
        try:
            fcntl.flock(self.lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        return True

    def claim_display(self):
        for number in range(10):
            with contextlib.suppress(FileExistsError), open(f"{OWN}/display{number}", "x"):
                return number

    def ping(self):
        pass


def main():
    machines()
    both = [Simulator.options(**on(n)).remote(f"s{n}") for n in (3, 2)]
    if CONTROL:
        both[1] = Simulator.options(**on(3)).remote("s2")
    get([it.ping.remote() for it in both])
    kill_machine(2)
    get([it.ping.remote() for it in both])
    locks, displays = (
        [outcome(it.try_lock.remote()) for it in both],
        [outcome(it.claim_display.remote()) for it in both],
    )
    return differs((locks, displays), ([True, False], [0, 1]))


run(main)
