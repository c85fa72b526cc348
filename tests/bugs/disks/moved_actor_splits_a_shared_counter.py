# Bug F1533: fixed.
"""Actors number their episodes by a file of their machine, under a lock. One that has moved there gets its own."""

import fcntl

from tools.moves import *


@ray.remote
class Simulator:
    def __init__(self, name):
        Path(OWN, f"{name}.cfg").write_text(name)

    def next_number(self):
        with open(f"{OWN}/lock", "a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            path = Path(OWN, "last")
            path.write_text(str(number := int(path.read_text()) + 1 if path.exists() else 1))
        return number

    def ping(self):
        pass


def main():
    machines()
    both = [Simulator.options(**on(n)).remote(name) for name, n in [("a", 3), ("b", 3 if CONTROL else 2)]]
    get([it.ping.remote() for it in both])
    kill_machine(2)
    return differs([outcome(it.next_number.remote()) for it in both * 3], [1, 2, 3, 4, 5, 6])


run(main)
